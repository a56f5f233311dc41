# Adds every folder under `parent` that has a CMakeLists.txt.
function(harborline_add_each parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list ${lists})
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Builds this folder's sources and schemas as the library hl_<name>, linked to the remaining arguments. An include
# names the folder and not its group: "base/time.h", or "replica/messages.pb.h" for replica/messages.proto.
function(harborline_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH group)
  add_library(hl_${name} STATIC ${sources})
  target_include_directories(hl_${name} PUBLIC ${group})
  target_link_libraries(hl_${name} PUBLIC ${ARGN})
  target_precompile_headers(hl_${name} REUSE_FROM library-headers)
  harborline_schemas(${name})
endfunction()

# Adds this folder's schemas to the library hl_<name>.
function(harborline_schemas name)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH group)
  if(NOT schemas)
    return()
  endif()
  set(generated ${PROJECT_BINARY_DIR}/schemas)
  foreach(schema ${schemas})
    cmake_path(GET schema STEM stem)
    set(code ${generated}/${name}/${stem}.pb)
    add_custom_command(OUTPUT ${code}.cc ${code}.h DEPENDS ${schema}
                       COMMAND protobuf::protoc --cpp_out=lite:${generated} -I${group}
                               -I${PROJECT_SOURCE_DIR}/src/common ${schema})
    target_sources(hl_${name} PRIVATE ${code}.cc ${code}.h)
  endforeach()
  target_include_directories(hl_${name} SYSTEM PUBLIC ${generated})
  target_link_libraries(hl_${name} PUBLIC protobuf::libprotobuf-lite)
endfunction()

# Builds this folder's sources as the test program <name>_test, linked to the remaining arguments.
# LONGEST_S is how long its longest test takes under the sanitizers. Programs' tests start in that order.
function(harborline_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" LONGEST_S "")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(${name}_test PRIVATE HARBORLINE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  target_compile_options(${name}_test PRIVATE ${test_options})
  target_precompile_headers(${name}_test REUSE_FROM test-headers)
  if(test_LONGEST_S)
    set(first PROPERTIES COST ${test_LONGEST_S})
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 ${first})
  add_dependencies(unit-tests ${name}_test)
endfunction()

# Builds the program again as harborline-<name>, for the live tests, with the remaining arguments as sources. Each
# must define all that its namesake in src does, so that the linker takes nothing from that one.
function(harborline_variant name)
  get_target_property(libraries harborline LINK_LIBRARIES)
  list(FILTER libraries INCLUDE REGEX "hl_")
  add_executable(harborline-${name} ${ARGN} $<TARGET_OBJECTS:harborline>)
  target_link_libraries(harborline-${name} PRIVATE ${libraries})
  if(NOT HARBORLINE_SANITIZE)
    target_link_libraries(harborline-${name} PRIVATE ${jemalloc_LIBRARIES})
  endif()
endfunction()
