find_package(PkgConfig REQUIRED)
pkg_check_modules(TIRPC REQUIRED IMPORTED_TARGET libtirpc)
pkg_check_modules(ISCSI REQUIRED IMPORTED_TARGET libiscsi)

qfence_add_library(kernel_storage_helper qfence_images qfence_storage_helper qfence_config PkgConfig::TIRPC
                   PkgConfig::ISCSI)
qfence_add_program(qfence-storage qfence_kernel_storage_helper qfence_slot_writer)
