find_package(simdjson REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

harborline_library(cluster hl_city hl_schema hl_judge hl_wire PkgConfig::zstd simdjson::simdjson)
target_sources(hl_cluster PRIVATE ../released/cluster_file.cpp)
