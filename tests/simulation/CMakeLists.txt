find_package(CLI11 REQUIRED)

# The pure modules are compiled a second time, with probes and deliberate bugs.
file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/core/*.cc)
add_library(qfence_instrumented_core STATIC ${core_sources} instrumentation.cc)
set_target_properties(qfence_instrumented_core PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                                                          UNITY_BUILD_MODE GROUP)
foreach(source ${core_sources})
  string(REGEX REPLACE ".*/src/core/([a-z_]+)/.*" "\\1" library ${source})
  set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${library})
endforeach()
target_compile_definitions(qfence_instrumented_core PUBLIC QFENCE_SIMULATION)
target_include_directories(qfence_instrumented_core PUBLIC ${PROJECT_SOURCE_DIR}/src ..)
target_link_libraries(qfence_instrumented_core PUBLIC qfence_routing_proto qfence_storage_proto fmt::fmt tl::expected
                                                      qfence_lease_proto qfence_domain_xml PkgConfig::Zstd)

qfence_add_library(simulation qfence_instrumented_core)
add_executable(qfence-simulate main.cc)
target_link_libraries(qfence-simulate PRIVATE qfence_simulation CLI11::CLI11 Threads::Threads)
