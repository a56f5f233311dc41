harborline_test(backup hl_backup)
