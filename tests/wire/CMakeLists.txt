harborline_test(wire hl_client)
