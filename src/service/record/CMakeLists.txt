harborline_library(record hl_schema absl::btree)
