harborline_library(binding hl_broadcast hl_convert hl_roster absl::time)
