harborline_library(flatland hl_city)
target_include_directories(hl_flatland PUBLIC ${PROJECT_SOURCE_DIR}/bench)
