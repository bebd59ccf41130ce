find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

# Defines the test program <name>_test from the current directory's sources.
# The remaining arguments are its link dependencies.
function(qfence_add_unit_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  add_test(NAME ${name} COMMAND ${name}_test)
  set_tests_properties(${name} PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1")
endfunction()

qfence_add_subdirectories(*)
