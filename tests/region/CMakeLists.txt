harborline_test(region hl_region)
