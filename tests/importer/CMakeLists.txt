harborline_test(importer hl_importer)
