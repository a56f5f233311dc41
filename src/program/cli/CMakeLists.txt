find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(harborline ${sources})
target_include_directories(harborline PRIVATE ..)
target_precompile_headers(harborline REUSE_FROM program-headers)
target_compile_definitions(harborline PRIVATE HARBORLINE_VERSION="${PROJECT_VERSION}")

# The program is every module.
file(GLOB lists ${PROJECT_SOURCE_DIR}/src/*/*/CMakeLists.txt)
list(TRANSFORM lists REPLACE ".*/(.*)/CMakeLists.txt" "$<TARGET_NAME_IF_EXISTS:hl_\\1>")
target_link_libraries(harborline PRIVATE ${lists} CLI11::CLI11)
# The sanitizers bring their own allocator.
if(NOT HARBORLINE_SANITIZE)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(harborline PRIVATE PkgConfig::jemalloc)
endif()

install(TARGETS harborline)
