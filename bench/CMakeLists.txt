qfence_add_subdirectories(*)
