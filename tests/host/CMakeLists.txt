harborline_test(host hl_host hl_client hl_gateway)
