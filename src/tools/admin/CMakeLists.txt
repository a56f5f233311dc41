find_library(csv_library csv REQUIRED)
find_package(simdjson REQUIRED)

harborline_library(admin hl_node simdjson::simdjson ${csv_library})
