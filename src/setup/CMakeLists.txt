qfence_add_library(setup qfence_client qfence_config qfence_hypervisor qfence_lease qfence_storage
                   Threads::Threads)
