find_package(OpenSSL REQUIRED)

harborline_library(events hl_console hl_mqtt OpenSSL::SSL)
