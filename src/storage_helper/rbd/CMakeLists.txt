find_package(nlohmann_json REQUIRED)
find_library(RADOS_LIBRARY rados REQUIRED)
find_library(RBD_LIBRARY rbd REQUIRED)

qfence_add_library(rbd_helper qfence_storage_helper nlohmann_json::nlohmann_json ${RADOS_LIBRARY}
                   ${RBD_LIBRARY})
qfence_add_program(qfence-rbd qfence_rbd_helper qfence_slot_writer)
