harborline_test(calibrate LONGEST_S 200 hl_calibrate hl_sim)
