find_package(CURL REQUIRED)
find_package(spdlog REQUIRED)
qfence_add_library(daemon qfence_api qfence_config qfence_host qfence_node qfence_raft_store
                   qfence_storage_client qfence_transport qfence_json CURL::libcurl spdlog::spdlog
                   qfence_images Threads::Threads)
qfence_add_program(qfenced qfence_daemon)
