harborline_test(flatland hl_flatland)
