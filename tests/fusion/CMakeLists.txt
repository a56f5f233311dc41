harborline_test(fusion hl_fusion hl_v2x)
