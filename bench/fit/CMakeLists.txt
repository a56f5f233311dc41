find_package(CLI11 REQUIRED)

add_executable(fit-built-in main.cpp runs.cpp)
target_link_libraries(fit-built-in PRIVATE hl_evaluate CLI11::CLI11)
target_include_directories(fit-built-in PRIVATE ..)
