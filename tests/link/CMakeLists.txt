harborline_test(link hl_link)
