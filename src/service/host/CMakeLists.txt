harborline_library(host hl_deltas hl_record hl_region hl_replica hl_cluster hl_wire hl_schema)
set_source_files_properties(vitals.cpp PROPERTIES COMPILE_DEFINITIONS HARBORLINE_VERSION="${PROJECT_VERSION}")
