harborline_test(ratio hl_ratio)
