qfence_add_subdirectories(*)

install(DIRECTORY qfence_lab DESTINATION ${CMAKE_INSTALL_DATADIR}/qfence
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/qfence)
