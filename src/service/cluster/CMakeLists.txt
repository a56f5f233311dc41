harborline_library(cluster hl_city hl_schema hl_trust hl_wire)
