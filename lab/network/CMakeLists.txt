find_package(nlohmann_json REQUIRED)

qfence_add_library(labnet qfence_os nlohmann_json::nlohmann_json Threads::Threads)
target_include_directories(qfence_labnet PUBLIC ${PROJECT_SOURCE_DIR}/lab)
qfence_add_program(qfence-labnet qfence_labnet)
