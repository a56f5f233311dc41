harborline_library(replica hl_schema absl::strings)
