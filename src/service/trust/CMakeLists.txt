harborline_library(trust hl_sight hl_city hl_schema absl::btree)
target_link_libraries(hl_trust PRIVATE nlohmann_json::nlohmann_json)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS built_in_forest.json)
file(READ built_in_forest.json forest)
file(CONFIGURE OUTPUT built_in_forest.inc CONTENT "R\"forest(@forest@)forest\"\n" @ONLY)
target_include_directories(hl_trust PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
