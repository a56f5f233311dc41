harborline_library(diagnosis hl_plane hl_model TBB::tbb)
