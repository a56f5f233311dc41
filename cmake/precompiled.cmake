# Parsing the libraries' headers is about a third of a build, so it is done once for each kind of target.
# The linter does without these, and so still finds a missing include.
set(common_headers
    <algorithm> <array> <bit> <chrono> <cmath> <deque> <filesystem> <functional> <map> <memory> <mutex> <optional>
    <random> <set> <span> <string> <thread> <variant> <vector>
    <absl/container/flat_hash_map.h> <absl/container/inlined_vector.h> <fmt/format.h>
    <google/protobuf/extension_set.h> <google/protobuf/generated_message_util.h>)
file(CONFIGURE OUTPUT precompiled.cpp CONTENT "int main() {}\n")

# A library's code is position-independent in another way than a program's, so they can't share one.
function(harborline_precompile name kind)
  if(kind STREQUAL LIBRARY)
    add_library(${name} STATIC EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/precompiled.cpp)
  else()
    add_executable(${name} EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/precompiled.cpp)
  endif()
  target_link_libraries(${name} PRIVATE fmt::fmt)
  target_precompile_headers(${name} PRIVATE ${common_headers} ${ARGN})
endfunction()

harborline_precompile(library-headers LIBRARY)
harborline_precompile(program-headers PROGRAM)
