harborline_library(sight hl_city absl::fixed_array absl::flat_hash_map PkgConfig::hwy nlohmann_json::nlohmann_json)
