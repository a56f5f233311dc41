pkg_check_modules(mosquitto REQUIRED IMPORTED_TARGET libmosquitto)

harborline_library(mqtt hl_settings PkgConfig::mosquitto spdlog::spdlog Threads::Threads)
