harborline_test(region LONGEST_S 60 hl_host hl_region hl_released)
