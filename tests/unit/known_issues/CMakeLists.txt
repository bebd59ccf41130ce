qfence_add_unit_test(known_issues qfence_simulation qfence_cluster_model)
target_sources(known_issues_test PRIVATE ../raft/raft_cluster.cc)
