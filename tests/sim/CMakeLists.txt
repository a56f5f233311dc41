harborline_test(sim hl_sim)
