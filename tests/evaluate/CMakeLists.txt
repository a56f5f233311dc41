harborline_test(evaluate hl_evaluate)
