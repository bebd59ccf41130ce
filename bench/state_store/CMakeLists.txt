find_package(CLI11 REQUIRED)
add_executable(qfence-store-bench main.cc)
target_link_libraries(qfence-store-bench PRIVATE qfence_raft_store CLI11::CLI11)
add_dependencies(benchmarks qfence-store-bench)
