qfence_add_library(system qfence_base Threads::Threads)
