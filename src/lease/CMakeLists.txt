qfence_add_library(lease qfence_base)
