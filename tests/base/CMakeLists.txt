harborline_test(base hl_model)
