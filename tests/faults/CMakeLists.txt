harborline_test(faults LONG fault-testbed)
