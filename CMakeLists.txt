cmake_minimum_required(VERSION 3.25)
project(qfence VERSION 0.5.0 LANGUAGES C CXX)

option(QFENCE_BUILD_TESTS "Define the test, simulator and benchmark targets" OFF)
set(QFENCE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, for example address,undefined")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG")
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
# Each target is one translation unit, so its file-local names must be unique within the target.
option(CMAKE_UNITY_BUILD "Parse each target's headers once" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fstack-protector-strong
                    -fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_compile_definitions(_GLIBCXX_ASSERTIONS QFENCE_VERSION="${PROJECT_VERSION}")
add_link_options(LINKER:--as-needed,--gc-sections)
if(QFENCE_SANITIZERS)
  add_compile_options(-fsanitize=${QFENCE_SANITIZERS} -fno-sanitize-recover=all -g1)
  add_link_options(-fsanitize=${QFENCE_SANITIZERS})
endif()

include(GNUInstallDirs)
find_package(fmt REQUIRED)
find_package(PkgConfig REQUIRED)
# The shared library would add 1.4 MiB of resident memory to qfenced; see journal/memory.md.
option(Protobuf_USE_STATIC_LIBS "Link protobuf statically" ON)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
include(cmake/targets.cmake)

qfence_add_subdirectories(src/* src/*/* lab packaging)
if(QFENCE_BUILD_TESTS)
  enable_testing()
  qfence_add_subdirectories(tests/* bench)
endif()
