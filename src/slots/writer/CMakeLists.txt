find_package(CLI11 REQUIRED)

qfence_add_library(slot_writer qfence_slots qfence_watchdog_protocol CLI11::CLI11)
