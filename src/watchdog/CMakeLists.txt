find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

qfence_add_library(watchdog qfence_watchdog_core qfence_watchdog_protocol nlohmann_json::nlohmann_json
                   Threads::Threads)
qfence_add_program(qfence-watchdog qfence_watchdog CLI11::CLI11)
# A child shares the watchdog's memory until its execve, so it must not run the lazy symbol binder.
target_link_options(qfence_watchdog PUBLIC LINKER:-z,now)
# The shared C++ libraries would add 1.7 MiB of resident memory; see journal/memory.md.
if(NOT QFENCE_SANITIZERS)
  target_link_options(qfence-watchdog PRIVATE -static-libstdc++ -static-libgcc)
endif()
