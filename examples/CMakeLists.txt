# Builds against an installed Harborline, as a vehicle maker's project would.
cmake_minimum_required(VERSION 3.25)
project(vehicle C)

find_package(harborline 0.1 REQUIRED)
add_executable(vehicle vehicle.c)
target_link_libraries(vehicle PRIVATE harborline::client)
