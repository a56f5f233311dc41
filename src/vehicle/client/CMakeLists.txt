harborline_library(client hl_wire Threads::Threads)
