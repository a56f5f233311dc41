find_package(CLI11 REQUIRED)
add_executable(rows_bench main.cpp)
target_include_directories(rows_bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(rows_bench PRIVATE hl_node CLI11::CLI11)
