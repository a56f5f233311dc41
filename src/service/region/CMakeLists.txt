harborline_library(region hl_trust hl_custody hl_schema)
