harborline_test(backup hl_backup hl_client)
