harborline_library(deltas hl_region hl_replica)
