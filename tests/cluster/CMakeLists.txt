harborline_test(cluster hl_cluster)
