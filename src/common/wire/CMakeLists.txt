pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)

harborline_library(wire hl_model hl_plane PkgConfig::isal)
