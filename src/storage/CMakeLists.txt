find_package(SQLite3 REQUIRED)
find_package(ZLIB REQUIRED)
qfence_add_library(storage qfence_raft qfence_system SQLite::SQLite3 ZLIB::ZLIB)
