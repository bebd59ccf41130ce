qfence_add_unit_test(node qfence_simulation qfence_cluster_model)
file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/logs-0.6.0.tar.xz
     DESTINATION ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(
  node_test PRIVATE QFENCE_RELEASED_LOG_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}"
                    QFENCE_EXTRACTED_LOG_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")

# The short lease's tests with 80 hosts take longer than all others, so they run in shards.
set_property(TEST node APPEND PROPERTY ENVIRONMENT "GTEST_FILTER=-*ShortLease*Of80*")
foreach(shard RANGE 2)
  add_test(NAME node_80_hosts_${shard} COMMAND node_test --gtest_filter=*ShortLease*Of80*)
  set_property(TEST node_80_hosts_${shard} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=3
                                                                GTEST_SHARD_INDEX=${shard})
endforeach()
