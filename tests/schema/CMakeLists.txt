harborline_test(schema hl_schema)
