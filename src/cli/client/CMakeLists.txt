find_package(CURL 7.84 REQUIRED)
qfence_add_library(client qfence_config qfence_json CURL::libcurl)
