harborline_library(host hl_region hl_replica hl_cluster hl_wire)
