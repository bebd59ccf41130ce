qfence_add_unit_test(daemon qfence_daemon qfence_cluster_model)
target_compile_definitions(
  daemon_test PRIVATE QFENCE_RELEASED_STATE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/state-0.4.0")
