harborline_test(check hl_check)
