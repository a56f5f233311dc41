harborline_test(sight hl_sight)
