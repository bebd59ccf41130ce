find_package(pugixml REQUIRED)

qfence_add_library(images qfence_guest qfence_os qfence_storage_proto pugixml::pugixml)
