harborline_library(replica hl_custody hl_trust hl_schema absl::strings)
