find_package(CURL REQUIRED)
qfence_add_library(client qfence_config qfence_json CURL::libcurl)
