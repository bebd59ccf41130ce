find_package(CLI11 REQUIRED)

add_executable(qfence-state-bench main.cc)
target_link_libraries(qfence-state-bench PRIVATE qfence_api qfence_cluster_model qfence_node
                                                 CLI11::CLI11)
add_test(NAME state_replicas_agree COMMAND qfence-state-bench --hosts 20 --vms 400 --replicas 2)

add_executable(qfence-step-bench step_time.cc)
target_link_libraries(qfence-step-bench PRIVATE qfence_cluster_model qfence_node CLI11::CLI11)
add_test(NAME large_state_replicas_agree COMMAND qfence-step-bench --vms 2000 --hosts 48 --max-step-ms 10000)
