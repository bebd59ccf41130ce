# Everything that an installation has besides the programs, and the two Debian packages.

install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY sysctl/ DESTINATION lib/sysctl.d)
install(DIRECTORY examples prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/qfence)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)

# Only the package has debian/etc, beside its prefix /usr. Each file there is a conffile.
install(DIRECTORY debian/etc DESTINATION .. USE_SOURCE_PERMISSIONS EXCLUDE_FROM_ALL)
file(GLOB_RECURSE conffiles CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/debian
     debian/etc/*)
list(JOIN conffiles "\n/" conffiles)
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/conffiles "/${conffiles}\n")

function(qfence_install_documentation component package)
  get_property(programs GLOBAL PROPERTY ${component}_programs)
  configure_file(install_documentation.cmake.in install_${component}_documentation.cmake @ONLY)
  install(SCRIPT ${CMAKE_CURRENT_BINARY_DIR}/install_${component}_documentation.cmake
          COMPONENT ${component})
  install(FILES debian/copyright DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/${package}
          COMPONENT ${component})
  install(FILES debian/${package}.lintian-overrides RENAME ${package} COMPONENT ${component}
          DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides EXCLUDE_FROM_ALL)
endfunction()
qfence_install_documentation(qfence qfence)
qfence_install_documentation(lab qfence-lab)

set(CPACK_GENERATOR DEB)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/set_maintainer.cmake)
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_SOURCE_DIR}/write_changelogs.cmake)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "") # The first line of each description is its synopsis.

set(CPACK_DEBIAN_QFENCE_PACKAGE_NAME qfence)
set(CPACK_DEBIAN_QFENCE_DESCRIPTION
    "high-availability manager for virtual machines
Restarts the VMs of crashed or cut-off hosts on the surviving hosts, using
majority leases, watchdog self-fencing and storage fencing.")
set(CPACK_DEBIAN_QFENCE_PACKAGE_DEPENDS "bpftool, iproute2, procps")
set(CPACK_DEBIAN_QFENCE_PACKAGE_SUGGESTS "libvirt-daemon-system, qemu-system-x86, qfence-lab")
set(CPACK_DEBIAN_QFENCE_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_BINARY_DIR}/conffiles
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/preinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)

set(CPACK_DEBIAN_LAB_PACKAGE_NAME qfence-lab)
set(CPACK_DEBIAN_LAB_DESCRIPTION
    "demo and fault-injection lab for qfence
Adds the commands \"qfence demo\" and \"qfence lab\", which run a whole cluster
with stand-in VMs on one machine and inject faults. No host needs it.")
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "python3 (>= 3.11), python3-tomli-w, qfence (= ${PROJECT_VERSION})")
# The package qfence 0.4.0 contained the lab.
set(CPACK_DEBIAN_LAB_PACKAGE_REPLACES "qfence (<< 0.5.0)")
set(CPACK_DEBIAN_LAB_PACKAGE_BREAKS "qfence (<< 0.5.0)")
set(CPACK_VERBATIM_VARIABLES ON)
include(CPack)
