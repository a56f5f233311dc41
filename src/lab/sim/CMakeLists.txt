find_package(pugixml REQUIRED)
find_package(tomlplusplus REQUIRED)

harborline_library(sim hl_city hl_records pugixml::pugixml tomlplusplus::tomlplusplus Threads::Threads)
target_compile_options(hl_sim PRIVATE -fopenmp-simd)
