harborline_library(replay hl_region hl_records absl::function_ref Threads::Threads)
