find_package(CLI11 REQUIRED)
find_package(CURL REQUIRED)
pkg_check_modules(LIBVIRT REQUIRED IMPORTED_TARGET libvirt libvirt-qemu)

qfence_add_library(ready qfence_agent_proto qfence_state qfence_json qfence_watchdog_protocol
                   CURL::libcurl PkgConfig::LIBVIRT Threads::Threads)
qfence_add_program(qfence-ready qfence_ready CLI11::CLI11)
