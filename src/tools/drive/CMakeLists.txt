harborline_library(drive hl_admin hl_binding hl_client hl_link hl_records)
