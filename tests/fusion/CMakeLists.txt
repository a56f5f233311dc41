harborline_test(fusion hl_fusion)
