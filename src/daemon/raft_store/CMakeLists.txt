find_package(SQLite3 REQUIRED)
find_package(ZLIB REQUIRED)
qfence_add_proto_library(raft_store qfence_raft_proto)
qfence_add_library(raft_store qfence_raft_store_proto qfence_raft qfence_security qfence_os
                   SQLite::SQLite3 ZLIB::ZLIB)
