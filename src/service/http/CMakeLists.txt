find_package(Boost REQUIRED)

harborline_library(http hl_base Boost::headers Threads::Threads)
