harborline_library(schema hl_model)
