find_package(simdjson REQUIRED)

harborline_library(records hl_city simdjson::simdjson TBB::tbb)
