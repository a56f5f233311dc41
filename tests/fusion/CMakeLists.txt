harborline_test(fusion LONGEST_S 60 hl_fusion hl_v2x)
