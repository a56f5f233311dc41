harborline_test(region hl_region hl_released)
