harborline_test(fleet hl_fleet)
