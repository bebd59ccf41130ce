# cpack runs this file before it packs the staged files. Debian requires a changelog in its format.

execute_process(COMMAND date --rfc-email OUTPUT_VARIABLE date OUTPUT_STRIP_TRAILING_WHITESPACE)
file(GLOB directories ${CPACK_TEMPORARY_DIRECTORY}/*/usr/share/doc/*)
foreach(directory ${directories})
  file(WRITE ${directory}/changelog "qfence (${CPACK_PACKAGE_VERSION}) stable; urgency=medium

  * See /usr/share/doc/qfence/CHANGELOG.md.

 -- ${CPACK_PACKAGE_CONTACT}  ${date}
")
  execute_process(COMMAND gzip -9n ${directory}/changelog COMMAND_ERROR_IS_FATAL ANY)
endforeach()
