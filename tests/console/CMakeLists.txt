harborline_test(console hl_console)
