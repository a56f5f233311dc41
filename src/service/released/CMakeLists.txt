# Every reader of what earlier releases stored. These convert a node's values as its store is migrated.
add_library(hl_released STATIC custody.cpp dossier.cpp flags.cpp replica.cpp tables.cpp values.cpp)
harborline_schemas(released)
target_link_libraries(hl_released PUBLIC hl_region hl_replica)
# Each of the others reads a whole file, and is built into the module that opens that file.
