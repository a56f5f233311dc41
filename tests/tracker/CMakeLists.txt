harborline_test(tracker hl_tracker)
