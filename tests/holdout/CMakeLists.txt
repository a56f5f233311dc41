harborline_test(holdout hl_holdout)
