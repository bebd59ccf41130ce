find_package(nlohmann_json REQUIRED GLOBAL)
qfence_add_library(json qfence_base nlohmann_json::nlohmann_json protobuf::libprotobuf)
