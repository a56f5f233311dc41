pkg_check_modules(geographiclib REQUIRED IMPORTED_TARGET geographiclib)

harborline_library(v2x hl_geonet hl_records PkgConfig::geographiclib)
# g++ 12 splits off empty cold parts here, and lld then loses the unwinding of the next function's. A message that
# is refused would end the process.
target_compile_options(hl_v2x PRIVATE $<$<CXX_COMPILER_ID:GNU>:-fno-reorder-blocks-and-partition>)
