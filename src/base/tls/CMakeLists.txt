find_package(OpenSSL REQUIRED)

qfence_add_library(tls qfence_base OpenSSL::SSL)
