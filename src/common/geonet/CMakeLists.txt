find_package(OpenSSL REQUIRED)

harborline_library(geonet hl_base OpenSSL::Crypto)
