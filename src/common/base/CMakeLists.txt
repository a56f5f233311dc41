find_library(unistring_library unistring REQUIRED)
find_package(ZLIB REQUIRED)

harborline_library(base fmt::fmt PkgConfig::sodium absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector
                   absl::strings absl::cleanup ${unistring_library} ZLIB::ZLIB)
