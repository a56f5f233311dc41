harborline_library(gateway hl_admin hl_broadcast hl_client hl_http hl_mqtt hl_roster nlohmann_json::nlohmann_json)
