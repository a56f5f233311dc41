find_package(SQLite3 REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)

harborline_library(node hl_host hl_link hl_released SQLite::SQLite3 hl_http spdlog::spdlog PkgConfig::systemd)
target_sources(hl_node PRIVATE ../released/log.cpp ../released/store.cpp)
