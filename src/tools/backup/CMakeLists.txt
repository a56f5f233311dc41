harborline_library(backup hl_binding)
