harborline_library(intake hl_tracker hl_sight absl::inlined_vector)
