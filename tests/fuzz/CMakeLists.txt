# Every build compiles the targets. libFuzzer comes with clang, so only `build` links them into programs.
option(HARBORLINE_FUZZ "Link the fuzzers" OFF)

add_library(fuzz_support OBJECT main.cpp town.cpp)
target_include_directories(fuzz_support PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(fuzz_support PUBLIC hl_host hl_client hl_link hl_v2x hl_geonet)

add_custom_target(fuzzers)
foreach(name datagram request_delta scene ground link node_message stored_state standard_message packet)
  if(HARBORLINE_FUZZ)
    add_executable(fuzz_${name} ${name}.cpp)
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz_${name} OBJECT ${name}.cpp)
  endif()
  target_link_libraries(fuzz_${name} PRIVATE fuzz_support)
  add_dependencies(fuzzers fuzz_${name})
endforeach()
