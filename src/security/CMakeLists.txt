find_package(OpenSSL REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
qfence_add_proto_library(security)
qfence_add_library(security qfence_state qfence_security_proto
                   qfence_os OpenSSL::SSL PkgConfig::sodium)
