harborline_test(city hl_city)
