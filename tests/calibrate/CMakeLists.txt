harborline_test(calibrate hl_calibrate hl_sim)
