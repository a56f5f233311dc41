set(HARBORLINE_LEAFLET_DIR /usr/share/javascript/leaflet CACHE PATH "Where the console finds Leaflet when it runs")

harborline_library(console hl_admin hl_diagnosis hl_http hl_incidents hl_records)
target_compile_definitions(hl_console PRIVATE HARBORLINE_LEAFLET_DIR="${HARBORLINE_LEAFLET_DIR}")

# The page is part of the program, so it works wherever that is installed.
file(GLOB page_files CONFIGURE_DEPENDS web/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
set(entries "")
foreach(path ${page_files})
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND entries "{\"${name}\", R\"page_file(${text})page_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@entries@" @ONLY)
target_include_directories(hl_console PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
