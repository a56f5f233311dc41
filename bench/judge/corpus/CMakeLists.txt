find_package(CLI11 REQUIRED)

add_library(hl_corpus STATIC draw.cpp harvest.cpp square.cpp story.cpp verdicts.cpp)
target_link_libraries(hl_corpus PUBLIC hl_evaluate hl_ratio nlohmann_json::nlohmann_json)
target_include_directories(hl_corpus PUBLIC ..)

add_executable(judge-corpus main.cpp)
target_link_libraries(judge-corpus PRIVATE hl_corpus CLI11::CLI11)
