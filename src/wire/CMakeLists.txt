harborline_library(wire hl_model)
