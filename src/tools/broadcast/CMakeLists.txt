harborline_library(broadcast hl_client hl_mqtt hl_roster hl_v2x spdlog::spdlog)
