harborline_test(judge hl_judge hl_intake)
