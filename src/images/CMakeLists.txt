find_package(pugixml REQUIRED)

qfence_add_library(images qfence_os pugixml::pugixml)
