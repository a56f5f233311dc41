harborline_library(judge hl_record hl_ratio hl_sight hl_city hl_schema absl::btree absl::flat_hash_map PkgConfig::hwy)
target_sources(hl_judge PRIVATE ../released/sensor_model.cpp)
target_link_libraries(hl_judge PRIVATE nlohmann_json::nlohmann_json)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS view_forest.json)
file(READ view_forest.json forest)
file(CONFIGURE OUTPUT view_forest.inc CONTENT "R\"forest(@forest@)forest\"\n" @ONLY)
target_include_directories(hl_judge PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
