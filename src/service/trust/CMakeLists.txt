harborline_library(trust hl_fusion nlohmann_json::nlohmann_json)
