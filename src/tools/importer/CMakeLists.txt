find_package(pugixml REQUIRED)
pkg_check_modules(geographiclib REQUIRED IMPORTED_TARGET geographiclib)

harborline_library(importer hl_city pugixml::pugixml PkgConfig::geographiclib)
