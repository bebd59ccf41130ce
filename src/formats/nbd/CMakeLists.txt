# Header-only and free of dependencies, so that the static qfence-simvm can use it.
add_library(qfence_nbd INTERFACE)
target_include_directories(qfence_nbd INTERFACE ${PROJECT_SOURCE_DIR}/src)
