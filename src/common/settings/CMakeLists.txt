find_package(tomlplusplus REQUIRED)

harborline_library(settings hl_base tomlplusplus::tomlplusplus)
