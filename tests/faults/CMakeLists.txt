harborline_test(faults fault-testbed)
