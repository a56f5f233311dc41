harborline_library(custody hl_schema)
