qfence_add_unit_test(guest qfence_guest)
target_compile_definitions(guest_test PRIVATE QFENCE_TRANSCRIPT_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
