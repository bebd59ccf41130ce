find_package(CLI11 REQUIRED)

add_executable(qfence-large-cluster-bench simulate.cc)
target_link_libraries(qfence-large-cluster-bench PRIVATE qfence_simulation CLI11::CLI11)
add_test(NAME large_cluster_recovers COMMAND qfence-large-cluster-bench --hosts 16 --requests-per-s 20)
