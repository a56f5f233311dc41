find_library(unistring_library unistring REQUIRED)

harborline_library(cluster hl_city hl_schema hl_trust hl_wire ${unistring_library})
