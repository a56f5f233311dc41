find_package(SQLite3 REQUIRED)

harborline_library(node hl_host hl_link hl_released SQLite::SQLite3 hl_http spdlog::spdlog)
target_sources(hl_node PRIVATE ../released/store.cpp)
