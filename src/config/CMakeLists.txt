find_package(tomlplusplus REQUIRED)
qfence_add_library(config qfence_security tomlplusplus::tomlplusplus)
