harborline_test(wire hl_client)
target_compile_options(wire_test PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)  # Falsely, inside std::vector.
