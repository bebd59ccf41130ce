find_package(Boost REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(LIBVIRT REQUIRED IMPORTED_TARGET libvirt libvirt-qemu)

qfence_add_library(libvirt qfence_agent_proto qfence_domain_xml qfence_images qfence_watchdog_protocol
                   qfence_watchdog_transport
                   Boost::headers nlohmann_json::nlohmann_json PkgConfig::LIBVIRT Threads::Threads)
qfence_add_program(qfence-libvirt qfence_libvirt CLI11::CLI11)
