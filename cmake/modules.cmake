# Adds every folder under `parent` that has a CMakeLists.txt.
function(harborline_add_each parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list ${lists})
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Builds this folder's sources as the library hl_<name>, linked to the remaining arguments.
function(harborline_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(hl_${name} STATIC ${sources})
  target_include_directories(hl_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(hl_${name} PUBLIC ${ARGN})
endfunction()

# Builds this folder's sources as the test program <name>_test, linked to the remaining arguments.
function(harborline_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(${name}_test PRIVATE HARBORLINE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  add_dependencies(unit-tests ${name}_test)
endfunction()
