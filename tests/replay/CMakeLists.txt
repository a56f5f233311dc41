harborline_test(replay hl_replay)
