harborline_test(http hl_http)
