find_package(CLI11 REQUIRED)
pkg_check_modules(cbc REQUIRED IMPORTED_TARGET cbc)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(qfence-planning-bench ${sources})
target_link_libraries(qfence-planning-bench PRIVATE qfence_cluster_model CLI11::CLI11 PkgConfig::cbc)
add_dependencies(benchmarks qfence-planning-bench)

add_test(NAME packing_quality
         COMMAND qfence-planning-bench packing --scarce 1 --full 90 95 97 --fleets 4)
