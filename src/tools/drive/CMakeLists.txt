harborline_library(drive hl_client hl_link hl_records)
