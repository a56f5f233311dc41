harborline_library(sight hl_model PkgConfig::hwy)
