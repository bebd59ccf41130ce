find_package(ZLIB REQUIRED)

qfence_add_unit_test(boot qfence_boot ZLIB::ZLIB)
target_compile_definitions(boot_test PRIVATE
  QFENCE_BOOT_TRACE_DIRECTORY="${PROJECT_SOURCE_DIR}/lab/qfence_lab/boot_traces")
