harborline_library(wire hl_model hl_plane)
