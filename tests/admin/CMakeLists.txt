harborline_test(admin hl_admin)
