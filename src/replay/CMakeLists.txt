find_package(TBB REQUIRED)
harborline_library(replay hl_region hl_records TBB::tbb)
