harborline_library(link hl_cluster Threads::Threads)
target_compile_definitions(hl_link PUBLIC ASIO_NO_DEPRECATED)
