find_package(CLI11 REQUIRED)

# The core is compiled a second time, with probes, from a copy that has the patches of mutants.toml.
file(GLOB_RECURSE core_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}
     ${PROJECT_SOURCE_DIR}/src/core/*.cc ${PROJECT_SOURCE_DIR}/src/core/*.h)
list(TRANSFORM core_files PREPEND ${CMAKE_CURRENT_BINARY_DIR}/ OUTPUT_VARIABLE core_sources)
list(TRANSFORM core_files PREPEND ${PROJECT_SOURCE_DIR}/)
add_custom_command(
  OUTPUT ${core_sources}
  COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/apply_mutants.py src
  DEPENDS ${core_files} apply_mutants.py mutants.toml
  COMMENT "Applying mutants.toml")
add_library(qfence_instrumented_core STATIC ${core_sources} instrumentation.cc
                                            ${PROJECT_SOURCE_DIR}/src/base/check.cc)
set_target_properties(qfence_instrumented_core PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                                                          UNITY_BUILD_MODE GROUP)
foreach(source ${core_sources})
  string(REGEX REPLACE ".*/src/core/([a-z_]+)/.*" "\\1" library ${source})
  set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${library})
endforeach()
target_compile_definitions(qfence_instrumented_core PUBLIC QFENCE_SIMULATION)
target_include_directories(qfence_instrumented_core PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/src ..)
target_link_libraries(qfence_instrumented_core PUBLIC qfence_routing_proto qfence_storage_proto qfence_agent_proto fmt::fmt tl::expected
                                                      qfence_lease_proto qfence_domain_xml qfence_json PkgConfig::Zlib PkgConfig::Zstd)

qfence_add_library(simulation qfence_instrumented_core)
target_include_directories(qfence_simulation BEFORE PUBLIC ${CMAKE_CURRENT_BINARY_DIR}/src)
add_executable(qfence-simulate main.cc)
target_link_libraries(qfence-simulate PRIVATE qfence_simulation CLI11::CLI11 Threads::Threads)
