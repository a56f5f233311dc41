find_package(pugixml REQUIRED)

harborline_library(sim hl_city hl_records pugixml::pugixml hl_settings Threads::Threads)
target_compile_options(hl_sim PRIVATE -fopenmp-simd)
set_target_properties(hl_sim PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)  # They were made without that option.
