# Adds each directory that matches one of the glob patterns and has a CMakeLists.txt.
function(qfence_add_subdirectories)
  list(TRANSFORM ARGN APPEND /CMakeLists.txt OUTPUT_VARIABLE patterns)
  file(GLOB list_files CONFIGURE_DEPENDS ${patterns})
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Defines qfence_<name> from the current directory's sources, except main.cc, and from those of each
# subdirectory that has no CMakeLists.txt. The remaining arguments are its link dependencies.
function(qfence_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB nested_sources CONFIGURE_DEPENDS */*.cc)
  foreach(source ${nested_sources})
    cmake_path(GET source PARENT_PATH directory)
    if(NOT EXISTS ${directory}/CMakeLists.txt)
      list(APPEND sources ${source})
    endif()
  endforeach()
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(qfence_${name} STATIC ${sources})
  set_target_properties(qfence_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(qfence_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(qfence_${name} PUBLIC ${ARGN})
endfunction()

# Defines qfence_<name>_proto from the current directory's .proto files.
# src/core/raft/raft.proto is imported as "core/raft/raft.proto"; its header is raft.pb.h there.
function(qfence_add_proto_library name)
  file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  add_library(qfence_${name}_proto STATIC)
  set_target_properties(qfence_${name}_proto PROPERTIES UNITY_BUILD OFF)
  foreach(schema ${schemas})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${output_directory}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=${output_directory} ${schema}
      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    target_sources(qfence_${name}_proto PRIVATE ${stem}.cc ${stem}.h)
  endforeach()
  add_dependencies(generated_sources qfence_${name}_proto)
  target_include_directories(qfence_${name}_proto SYSTEM PUBLIC ${output_directory})
  target_link_libraries(qfence_${name}_proto PUBLIC protobuf::libprotobuf ${ARGN})
endfunction()

# Defines and installs the executable <name> from the current directory's main.cc.
function(qfence_add_program name)
  add_executable(${name} main.cc)
  target_link_libraries(${name} PRIVATE ${ARGN})
  add_dependencies(programs ${name})
  install(TARGETS ${name})
  set_property(GLOBAL APPEND PROPERTY ${CMAKE_INSTALL_DEFAULT_COMPONENT_NAME}_programs ${name})
endfunction()

# Everything that the lab and an installation need; no tests.
add_custom_target(programs)
# The generated headers, which clang-tidy needs.
add_custom_target(generated_sources)
# The programs that ./run bench needs in addition.
add_custom_target(benchmarks)
