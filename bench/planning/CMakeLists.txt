find_package(CLI11 REQUIRED)
pkg_check_modules(cbc REQUIRED IMPORTED_TARGET cbc)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(qfence-planning-bench ${sources})
target_link_libraries(qfence-planning-bench PRIVATE qfence_model_backend CLI11::CLI11 PkgConfig::cbc)
add_dependencies(benchmarks qfence-planning-bench)

function(add_packing_test name)
  add_test(NAME packing_quality_${name}
           COMMAND qfence-planning-bench packing --seed 1001 --fleets 4 ${ARGN})
endfunction()

# Every case of the packing benchmark; see journal/placement-solver.md.
add_packing_test(one_scarce --scarce 1)
add_packing_test(both_scarce_up_to_95 --scarce 2 --full 90 95)
add_packing_test(both_scarce_97 --scarce 2 --full 97)
add_packing_test(both_scarce_99 --scarce 2 --full 99)

add_test(NAME recovery_quality COMMAND qfence-planning-bench recovery --seed 1001 --fleets 2 --full 65 72 75)
