qfence_add_library(images qfence_os)
