harborline_test(scripted_liars LONG hl_check hl_replay hl_sim)
