harborline_test(host hl_host)
