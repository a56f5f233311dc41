harborline_test(gateway hl_gateway)
