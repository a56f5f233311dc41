find_package(OpenSSL REQUIRED)

harborline_library(link hl_cluster OpenSSL::Crypto Threads::Threads)
target_compile_definitions(hl_link PUBLIC ASIO_NO_DEPRECATED)
