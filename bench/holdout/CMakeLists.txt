harborline_library(holdout hl_city nlohmann_json::nlohmann_json)
target_include_directories(hl_holdout PUBLIC ${PROJECT_SOURCE_DIR}/bench)
