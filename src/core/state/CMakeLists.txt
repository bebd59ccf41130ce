find_package(Boost REQUIRED)
pkg_check_modules(Zlib REQUIRED IMPORTED_TARGET GLOBAL zlib)

qfence_add_proto_library(state)
qfence_add_library(state qfence_base qfence_state_proto qfence_lease qfence_domain_xml
                   qfence_json Boost::headers PkgConfig::Zlib)
