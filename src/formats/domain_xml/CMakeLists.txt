find_package(pugixml REQUIRED)

qfence_add_library(domain_xml qfence_base qfence_nbd pugixml::pugixml)
