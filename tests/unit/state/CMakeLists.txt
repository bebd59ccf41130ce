qfence_add_unit_test(state qfence_cluster_model)
target_compile_definitions(
  state_test PRIVATE QFENCE_DAMAGED_STATE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/state-0.5.0")
