find_library(XGBOOST_LIBRARY xgboost REQUIRED)

harborline_library(calibrate hl_replay)
target_link_libraries(hl_calibrate PRIVATE ${XGBOOST_LIBRARY} nlohmann_json::nlohmann_json)
