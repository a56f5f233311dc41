harborline_test(trust hl_trust)
