cmake_minimum_required(VERSION 3.25)
project(harborline VERSION 0.8.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(HARBORLINE_TESTS "Build the tests and benchmarks" ON)
option(HARBORLINE_SANITIZE "Build with the address and undefined-behaviour sanitizers" OFF)

# No contraction: a recording must replay to the same log on every processor.
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -g1
                    -fno-math-errno -fno-trapping-math -ffp-contract=off -fno-semantic-interposition)
# g++ 12 raises these falsely inside std::vector and std::string.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow;-Wno-array-bounds;-Wno-restrict>")
# g++ 12 splits off empty cold parts, and lld then loses the unwinding entry of the next function's. An exception
# that passed through there would end the process.
separate_arguments(link_flags UNIX_COMMAND "${CMAKE_CXX_FLAGS} ${CMAKE_SHARED_LINKER_FLAGS} ${CMAKE_EXE_LINKER_FLAGS}")
execute_process(COMMAND ${CMAKE_CXX_COMPILER} ${link_flags} -Wl,--version OUTPUT_VARIABLE linker ERROR_QUIET)
if("${linker} ${CMAKE_LINKER_TYPE}" MATCHES "LLD")
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-reorder-blocks-and-partition>)
endif()
if(HARBORLINE_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)  # Falsely, inside Asio.
  add_link_options(-fsanitize=address,undefined)
endif()

include(GNUInstallDirs)
include(cmake/dependencies.cmake)
include(cmake/precompiled.cmake)
include(cmake/modules.cmake)

harborline_add_each(src/*)
add_subdirectory(packaging)
if(HARBORLINE_TESTS)
  enable_testing()
  add_custom_target(unit-tests)  # All that ctest runs.
  find_package(GTest REQUIRED)
  include(GoogleTest)
  set(test_options -O1)  # The tests' own code compiles in two thirds of the time, and takes little of a run.
  harborline_precompile(test-headers PROGRAM <gmock/gmock.h>)
  target_compile_options(test-headers PRIVATE ${test_options})
  target_link_libraries(test-headers PRIVATE GTest::gmock)
  harborline_add_each(tests)
  harborline_add_each(bench)
endif()
