pkg_check_modules(Zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)

qfence_add_library(log qfence_raft qfence_state PkgConfig::Zstd)
