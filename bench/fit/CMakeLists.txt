find_package(CLI11 REQUIRED)

add_executable(fit-built-in main.cpp)
target_link_libraries(fit-built-in PRIVATE hl_evaluate CLI11::CLI11)
