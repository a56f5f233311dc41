harborline_test(corpus hl_corpus)
