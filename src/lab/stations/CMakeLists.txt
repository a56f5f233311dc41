harborline_library(stations hl_client hl_geonet hl_mqtt hl_sim hl_v2x)
