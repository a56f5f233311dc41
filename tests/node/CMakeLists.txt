harborline_test(node hl_node)
