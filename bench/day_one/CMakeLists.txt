find_package(CLI11 REQUIRED)

add_executable(day-one main.cpp)
target_compile_definitions(day-one PRIVATE HARBORLINE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(day-one PRIVATE hl_evaluate CLI11::CLI11)
