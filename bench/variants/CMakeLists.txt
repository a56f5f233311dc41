harborline_library(variants hl_trust)
target_include_directories(hl_variants PUBLIC ${PROJECT_SOURCE_DIR}/bench)
