harborline_test(client hl_client)
