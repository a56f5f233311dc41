add_executable(v2x_cost_bench cost.cpp)
target_include_directories(v2x_cost_bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(v2x_cost_bench PRIVATE hl_v2x)
