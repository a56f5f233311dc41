harborline_test(geonet hl_geonet nlohmann_json::nlohmann_json)
