find_package(CLI11 REQUIRED)

add_executable(measure-ground main.cpp run.cpp true_sight.cpp)
target_link_libraries(measure-ground PRIVATE hl_evaluate hl_wire CLI11::CLI11)
target_include_directories(measure-ground PRIVATE ..)
