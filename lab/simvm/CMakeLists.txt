qfence_add_library(simvm qfence_nbd Threads::Threads)
target_include_directories(qfence_simvm PUBLIC ${PROJECT_SOURCE_DIR}/lab)
qfence_add_program(qfence-simvm qfence_simvm)
# A recovery launches hundreds of these at once; see journal/block-service.md for the cost of dynamic
# linking. The sanitizer runtimes cannot be linked statically.
if(NOT QFENCE_SANITIZERS)
  target_link_options(qfence-simvm PRIVATE -static LINKER:--wrap=_dl_get_origin)
endif()
