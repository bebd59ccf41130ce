set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME lab)
qfence_add_subdirectories(*)

install(DIRECTORY qfence_lab DESTINATION ${CMAKE_INSTALL_DATADIR}/qfence
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/qfence)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/qfence-lab)
install(FILES README.md DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/qfence-lab)
# The build directory has the layout of an installation, so its `qfence lab` works too.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share/qfence)
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/qfence_lab
     ${PROJECT_BINARY_DIR}/share/qfence/qfence_lab SYMBOLIC)
