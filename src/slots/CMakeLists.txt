qfence_add_library(slots qfence_nbd qfence_os qfence_tls)
