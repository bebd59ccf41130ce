find_library(CSV_LIBRARY csv REQUIRED)
qfence_add_library(inventory qfence_state qfence_config qfence_json ${CSV_LIBRARY})
