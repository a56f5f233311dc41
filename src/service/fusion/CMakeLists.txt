harborline_library(fusion hl_tracker hl_trust)
