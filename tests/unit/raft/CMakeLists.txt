# The tests enable deliberate bugs, so they compile the library's sources with the hooks.
qfence_add_unit_test(raft qfence_base qfence_raft_proto)
target_sources(raft_test PRIVATE $<TARGET_PROPERTY:qfence_raft,SOURCES>
                                 ${PROJECT_SOURCE_DIR}/tests/simulation/instrumentation.cc)
target_compile_definitions(raft_test PRIVATE QFENCE_SIMULATION)
set_target_properties(raft_test PROPERTIES UNITY_BUILD ON)
