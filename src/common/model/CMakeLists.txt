harborline_library(model hl_base absl::strings)
