find_package(CLI11 REQUIRED)
find_package(pugixml REQUIRED)
pkg_check_modules(LIBVIRT REQUIRED IMPORTED_TARGET libvirt)

qfence_add_library(libvirt_driver qfence_nbd qfence_watchdog_protocol pugixml::pugixml
                   PkgConfig::LIBVIRT Threads::Threads)
qfence_add_program(qfence-libvirt qfence_libvirt_driver CLI11::CLI11)
