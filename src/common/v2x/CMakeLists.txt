pkg_check_modules(geographiclib REQUIRED IMPORTED_TARGET geographiclib)

harborline_library(v2x hl_geonet hl_records PkgConfig::geographiclib)
