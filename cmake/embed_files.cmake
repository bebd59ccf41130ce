# Writes one C++ initializer {"NAME", "CONTENT"} to OUTPUT for each text file in INPUTS.
file(WRITE ${OUTPUT} "")
foreach(input ${INPUTS})
  cmake_path(GET input FILENAME name)
  file(READ ${input} content)
  file(APPEND ${OUTPUT} "{\"${name}\", R\"embedded(${content})embedded\"},\n")
endforeach()
