harborline_test(variants hl_variants)
target_sources(variants_test PRIVATE ../trust/junction.cpp)
