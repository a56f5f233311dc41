harborline_test(released hl_released)
