find_package(OpenSSL REQUIRED)

harborline_library(link hl_host OpenSSL::Crypto Threads::Threads)
# Left to itself, Asio 1.22 picks an allocator in each file by what was included before it, and mixes the two.
target_compile_definitions(hl_link PUBLIC ASIO_NO_DEPRECATED ASIO_DISABLE_STD_ALIGNED_ALLOC)
