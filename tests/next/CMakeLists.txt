# The program as a next release might be, for tests of rolling upgrades. Each source here defines all that its
# namesake in src does, so the linker takes nothing from that one.
get_target_property(libraries harborline LINK_LIBRARIES)
list(FILTER libraries INCLUDE REGEX "hl_")
add_executable(harborline-next format.cpp entry_layout.cpp message_layout.cpp $<TARGET_OBJECTS:harborline>)
target_link_libraries(harborline-next PRIVATE ${libraries})
if(NOT HARBORLINE_SANITIZE)
  target_link_libraries(harborline-next PRIVATE ${jemalloc_LIBRARIES})
endif()
