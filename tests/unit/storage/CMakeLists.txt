qfence_add_unit_test(storage qfence_storage)
target_compile_definitions(
  storage_test PRIVATE QFENCE_VERSION_1_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/version_1")
