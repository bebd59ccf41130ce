qfence_add_library(os qfence_base Threads::Threads)
