harborline_library(check hl_records nlohmann_json::nlohmann_json)
