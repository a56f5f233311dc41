harborline_test(scripted_liars hl_check hl_replay hl_sim)
