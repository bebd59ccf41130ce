find_package(Boost REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(LIBVIRT REQUIRED IMPORTED_TARGET libvirt libvirt-qemu)
pkg_check_modules(LIBVIRT_ZSTD REQUIRED IMPORTED_TARGET libzstd)

qfence_add_library(libvirt qfence_agent_proto qfence_guest qfence_images qfence_watchdog_protocol
                   qfence_watchdog_transport
                   Boost::headers nlohmann_json::nlohmann_json PkgConfig::LIBVIRT PkgConfig::LIBVIRT_ZSTD
                   Threads::Threads)
qfence_add_program(qfence-libvirt qfence_libvirt CLI11::CLI11)
