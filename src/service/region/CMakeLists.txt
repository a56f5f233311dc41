harborline_library(region hl_fusion hl_custody hl_schema)
