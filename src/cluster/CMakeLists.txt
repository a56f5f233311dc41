harborline_library(cluster hl_city hl_wire)
