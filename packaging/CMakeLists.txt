# Everything that an installation has besides the programs, and the Debian package.

install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY examples prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/qfence)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES debian/copyright ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
configure_file(install_documentation.cmake.in install_documentation.cmake @ONLY)
install(SCRIPT ${CMAKE_CURRENT_BINARY_DIR}/install_documentation.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/set_maintainer.cmake)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "high-availability manager for virtual machines")
set(CPACK_PACKAGE_DESCRIPTION
    "Restarts the VMs of crashed or cut-off hosts on the surviving hosts, using
majority leases, watchdog self-fencing and disk ownership epochs.")
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALLED_DIRECTORIES ${CMAKE_CURRENT_SOURCE_DIR}/debian/etc ../etc)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "python3 (>= 3.11)")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libvirt-daemon-system, qemu-system-x86")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
