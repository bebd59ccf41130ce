# The real API over a ClusterModel: any cluster size in one process.
qfence_add_library(model_backend qfence_api qfence_cluster_model)
add_executable(qfence-model-api main.cc)
target_link_libraries(qfence-model-api PRIVATE qfence_model_backend)
