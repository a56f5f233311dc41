harborline_library(convert hl_v2x hl_admin)
