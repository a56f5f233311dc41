harborline_library(cluster hl_city hl_schema hl_trust hl_wire)
target_sources(hl_cluster PRIVATE ../released/cluster_file.cpp)
