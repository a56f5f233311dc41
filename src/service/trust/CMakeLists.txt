harborline_library(trust hl_sight hl_city hl_schema absl::btree)
target_link_libraries(hl_trust PRIVATE nlohmann_json::nlohmann_json)

foreach(name view_forest large_run_forest small_run_forest)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${name}.json)
  file(READ ${name}.json forest)
  file(CONFIGURE OUTPUT ${name}.inc CONTENT "R\"forest(@forest@)forest\"\n" @ONLY)
endforeach()
target_include_directories(hl_trust PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
