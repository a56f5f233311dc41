harborline_library(broadcast hl_client hl_v2x)
