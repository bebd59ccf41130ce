qfence_add_unit_test(node qfence_simulation qfence_cluster_model)
target_compile_definitions(
  node_test PRIVATE QFENCE_RELEASED_LOG_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
