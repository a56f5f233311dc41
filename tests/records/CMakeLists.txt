harborline_test(records hl_records)
