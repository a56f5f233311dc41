harborline_test(custody hl_custody)
