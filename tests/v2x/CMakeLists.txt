harborline_test(v2x hl_v2x)
