qfence_add_unit_test(raft_store qfence_raft_store)
target_compile_definitions(
  raft_store_test PRIVATE QFENCE_VERSION_1_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/version_1")
