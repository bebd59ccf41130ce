find_package(CLI11 REQUIRED)

qfence_add_library(cli qfence_client qfence_setup qfence_inventory qfence_storage_client CLI11::CLI11)
file(RELATIVE_PATH lab_directory ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_DATADIR}/qfence)
set_source_files_properties(lab_commands.cc PROPERTIES
                            COMPILE_DEFINITIONS QFENCE_RELATIVE_LAB_DIRECTORY="${lab_directory}")
qfence_add_program(qfence qfence_cli)
