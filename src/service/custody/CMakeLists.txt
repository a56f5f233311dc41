harborline_library(custody hl_base)
