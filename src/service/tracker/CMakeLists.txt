harborline_library(tracker hl_city hl_schema absl::flat_hash_map PkgConfig::hwy)
