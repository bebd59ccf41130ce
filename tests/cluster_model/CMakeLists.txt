# Drives ClusterState and the planner without a network, for unit tests and benchmarks.
qfence_add_library(cluster_model qfence_placement)
target_include_directories(qfence_cluster_model PUBLIC ${PROJECT_SOURCE_DIR}/tests)
