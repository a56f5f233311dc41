harborline_test(replica LONGEST_S 45 hl_replica)
