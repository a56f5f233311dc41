harborline_library(roster hl_wire hl_v2x hl_geonet)
