harborline_test(node LONGEST_S 45 hl_node)

add_executable(park_many ../parked/park_many.cpp)
target_link_libraries(park_many PRIVATE hl_node)
