harborline_library(replica hl_base absl::strings)
