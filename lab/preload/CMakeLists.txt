add_library(qfence-lab-preload MODULE preload.cc)
set_target_properties(qfence-lab-preload PROPERTIES
                      PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/qfence)
# The library runs before a sanitizer's runtime is initialized.
target_compile_options(qfence-lab-preload PRIVATE -fno-sanitize=all)
target_link_options(qfence-lab-preload PRIVATE -fno-sanitize=all)
add_dependencies(programs qfence-lab-preload)
install(TARGETS qfence-lab-preload LIBRARY DESTINATION lib/qfence)
