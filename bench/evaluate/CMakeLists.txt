find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(evaluate ${sources})
target_compile_definitions(evaluate PRIVATE HARBORLINE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(evaluate PRIVATE hl_calibrate hl_check hl_flatland hl_holdout hl_raycast hl_replay hl_sim
                                       hl_variants CLI11::CLI11)
