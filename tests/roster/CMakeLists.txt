harborline_test(roster hl_client hl_cluster hl_roster)
target_compile_options(roster_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)  # Falsely, inside std::vector.
