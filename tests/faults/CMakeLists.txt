harborline_test(faults LONGEST_S 75 fault-testbed)
