# The vehicle maker's kit: libharborline-client, its C and C++ headers, a CMake package and a Python package.
include(CMakePackageConfigHelpers)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME client)

add_library(harborline-client SHARED c_interface.cpp ../../common/model/object_class.cpp)
target_link_libraries(harborline-client PRIVATE hl_client)
# It is never unloaded, since a thread that has used it runs its code when it ends.
target_link_options(harborline-client PRIVATE LINKER:--gc-sections,--as-needed,-z,nodelete
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(harborline-client INTERFACE $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}>
                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(harborline-client PROPERTIES EXPORT_NAME client VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR} LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# Building the program is then enough for `cmake --install`.
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL add_dependencies harborline harborline-client)
install(FILES harborline/client.h DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/harborline)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/harborline-client)

# A target apart, so that only those who ask get these short paths on their include path.
set(cxx_headers ${CMAKE_INSTALL_INCLUDEDIR}/harborline/cxx)
add_library(client_cxx INTERFACE)
target_link_libraries(client_cxx INTERFACE harborline-client)
target_compile_features(client_cxx INTERFACE cxx_std_20)
target_include_directories(client_cxx INTERFACE $<INSTALL_INTERFACE:${cxx_headers}>)
set(common ${PROJECT_SOURCE_DIR}/src/common)
install(FILES ${common}/base/geometry.h ${common}/base/ids.h ${common}/base/time.h DESTINATION ${cxx_headers}/base)
install(FILES ../client/client.h ../client/freshness.h DESTINATION ${cxx_headers}/client)
install(FILES ${common}/model/object_class.h ${common}/model/refusal.h ${common}/model/report.h
              ${common}/model/ground.h ${common}/model/scene.h ${common}/model/scene_ground.h
              DESTINATION ${cxx_headers}/model)

set(package ${CMAKE_INSTALL_LIBDIR}/cmake/harborline)
install(TARGETS harborline-client client_cxx EXPORT harborline)
install(EXPORT harborline NAMESPACE harborline:: FILE harborline-config.cmake DESTINATION ${package})
write_basic_package_version_file(harborline-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/harborline-config-version.cmake DESTINATION ${package})

# The Python package loads the library through a relative link beside it, in the build tree and installed.
set(library libharborline-client.so.${PROJECT_VERSION_MAJOR})
set(built ${CMAKE_BINARY_DIR}/python/harborline)
set(installed lib/python3/dist-packages/harborline)
foreach(file __init__.py _c.py py.typed)
  configure_file(python/harborline/${file} ${built}/${file} COPYONLY)
  install(FILES python/harborline/${file} DESTINATION ${installed})
endforeach()
file(CREATE_LINK ../../${library} ${built}/library.so SYMBOLIC)
file(RELATIVE_PATH way ${CMAKE_INSTALL_PREFIX}/${installed} ${CMAKE_INSTALL_FULL_LIBDIR}/${library})
file(CREATE_LINK ${way} ${CMAKE_CURRENT_BINARY_DIR}/library.so SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/library.so DESTINATION ${installed})
