# cpack includes this file. The package's maintainer is whoever builds it, named by Debian's usual
# environment variables, or else the author of the packaged commit.

if(NOT "$ENV{DEBFULLNAME}" STREQUAL "" AND NOT "$ENV{DEBEMAIL}" STREQUAL "")
  set(CPACK_PACKAGE_CONTACT "$ENV{DEBFULLNAME} <$ENV{DEBEMAIL}>")
else()
  execute_process(COMMAND git log -1 "--format=%aN <%aE>" WORKING_DIRECTORY ${CMAKE_CURRENT_LIST_DIR}
                  OUTPUT_VARIABLE CPACK_PACKAGE_CONTACT OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
endif()
if(NOT CPACK_PACKAGE_CONTACT)
  execute_process(COMMAND id -un OUTPUT_VARIABLE user_name OUTPUT_STRIP_TRAILING_WHITESPACE)
  cmake_host_system_information(RESULT host_name QUERY HOSTNAME)
  set(CPACK_PACKAGE_CONTACT "${user_name} <${user_name}@${host_name}>")
  message(WARNING "The maintainer is ${CPACK_PACKAGE_CONTACT}; set DEBFULLNAME and DEBEMAIL")
endif()
