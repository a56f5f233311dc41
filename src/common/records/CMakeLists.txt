find_package(simdjson REQUIRED)
find_package(TBB REQUIRED)

harborline_library(records hl_city simdjson::simdjson TBB::tbb)
