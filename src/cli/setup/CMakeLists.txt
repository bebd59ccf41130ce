qfence_add_library(setup qfence_client qfence_config qfence_host qfence_lease qfence_raft_store
                   qfence_storage_client Threads::Threads)
