harborline_test(scripted_liars LONGEST_S 280 hl_check hl_replay hl_sim)
