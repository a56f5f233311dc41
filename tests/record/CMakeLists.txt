harborline_test(record hl_record)
