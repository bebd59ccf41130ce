qfence_add_unit_test(node qfence_simulation qfence_cluster_model)
file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/logs-0.6.0.tar.xz
     DESTINATION ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(
  node_test PRIVATE QFENCE_RELEASED_LOG_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}"
                    QFENCE_EXTRACTED_LOG_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
