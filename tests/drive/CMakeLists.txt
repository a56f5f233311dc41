harborline_test(drive hl_drive)
