harborline_test(replica hl_replica)
