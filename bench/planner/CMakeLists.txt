find_package(CLI11 REQUIRED)
pkg_check_modules(cbc REQUIRED IMPORTED_TARGET cbc)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(planner_benchmark ${sources})
target_link_libraries(planner_benchmark PRIVATE qfence_cluster_model CLI11::CLI11 PkgConfig::cbc)
add_dependencies(benchmarks planner_benchmark)

