add_executable(takeover_bench main.cpp)
target_link_libraries(takeover_bench PRIVATE fault-testbed)
