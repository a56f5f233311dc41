find_library(csv_library csv REQUIRED)
find_package(simdjson REQUIRED)

harborline_library(admin TBB::tbb hl_node absl::time simdjson::simdjson ${csv_library})
