harborline_library(admin hl_node)
