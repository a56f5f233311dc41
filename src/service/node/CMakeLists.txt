find_package(SQLite3 REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

harborline_library(node hl_host hl_link SQLite::SQLite3 PkgConfig::httplib spdlog::spdlog)
