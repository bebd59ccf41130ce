find_package(SQLite3 REQUIRED)
find_package(ZLIB REQUIRED)
qfence_add_proto_library(storage qfence_raft_proto)
qfence_add_library(storage qfence_storage_proto qfence_raft qfence_security qfence_system
                   SQLite::SQLite3 ZLIB::ZLIB)
