# The init process of the QEMU guest in tests/system/test_watchdog_device.py.
add_executable(watchdog-guest-init guest_init.cc)
target_link_libraries(watchdog-guest-init PRIVATE qfence_host)
