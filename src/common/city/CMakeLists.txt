pkg_check_modules(geographiclib REQUIRED IMPORTED_TARGET geographiclib)

# The vehicle's client library needs the plane, and nothing else here.
add_library(hl_plane STATIC local_chart.cpp plane.cpp)
target_link_libraries(hl_plane PUBLIC hl_base PRIVATE PkgConfig::geographiclib)

harborline_library(city hl_plane hl_model nlohmann_json::nlohmann_json)
get_target_property(sources hl_city SOURCES)
list(FILTER sources EXCLUDE REGEX "/(local_chart|plane)\\.cpp$")
set_target_properties(hl_city PROPERTIES SOURCES "${sources}")
