harborline_test(raycast hl_raycast)
