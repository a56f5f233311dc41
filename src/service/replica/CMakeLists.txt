harborline_library(replica hl_custody hl_judge hl_schema absl::strings)
