harborline_library(raycast hl_city)
target_include_directories(hl_raycast PUBLIC ${PROJECT_SOURCE_DIR}/bench)
