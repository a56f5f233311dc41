harborline_library(fleet hl_check hl_drive hl_stations)
