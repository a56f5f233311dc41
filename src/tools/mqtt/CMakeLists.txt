find_package(OpenSSL REQUIRED)
pkg_check_modules(mosquitto REQUIRED IMPORTED_TARGET libmosquitto)

harborline_library(mqtt hl_settings OpenSSL::SSL PkgConfig::mosquitto spdlog::spdlog Threads::Threads)
