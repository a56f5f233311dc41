harborline_library(fusion hl_city absl::flat_hash_map absl::inlined_vector)
