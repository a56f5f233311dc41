harborline_library(variants hl_judge)
target_include_directories(hl_variants PUBLIC ${PROJECT_SOURCE_DIR}/bench)
