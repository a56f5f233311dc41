add_executable(v2x_cost_bench cost.cpp)
target_include_directories(v2x_cost_bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(v2x_cost_bench PRIVATE hl_v2x)

add_executable(signatures_bench signatures.cpp)
target_link_libraries(signatures_bench PRIVATE hl_geonet)
