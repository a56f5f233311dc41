add_executable(takeover_bench main.cpp)
target_link_libraries(takeover_bench PRIVATE fault-testbed)

add_executable(takeover_beliefs beliefs.cpp)
target_link_libraries(takeover_beliefs PRIVATE hl_fusion hl_records)
