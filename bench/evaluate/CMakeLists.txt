find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "main.cpp$")
add_library(hl_evaluate STATIC ${sources})
target_compile_definitions(hl_evaluate PRIVATE HARBORLINE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(hl_evaluate PUBLIC hl_calibrate hl_check hl_flatland hl_holdout hl_raycast hl_replay hl_sim
                                         hl_variants)

add_executable(evaluate main.cpp)
target_link_libraries(evaluate PRIVATE hl_evaluate CLI11::CLI11)
