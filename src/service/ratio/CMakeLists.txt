harborline_library(ratio hl_sight absl::flat_hash_map)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS model.json)
file(READ model.json model)
file(CONFIGURE OUTPUT model.inc CONTENT "R\"model(@model@)model\"\n" @ONLY)
target_include_directories(hl_ratio PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
