find_package(SQLite3 REQUIRED)

harborline_library(node hl_host hl_link SQLite::SQLite3 hl_http spdlog::spdlog)
