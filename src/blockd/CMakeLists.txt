find_package(CLI11 REQUIRED)
find_package(ZLIB REQUIRED)

qfence_add_library(blockd qfence_nbd qfence_os qfence_tls Threads::Threads ZLIB::ZLIB)
qfence_add_program(qfence-blockd qfence_blockd CLI11::CLI11)
