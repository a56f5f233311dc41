harborline_test(calibrate LONG hl_calibrate hl_sim)
