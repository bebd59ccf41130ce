find_package(Boost 1.81 CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

qfence_add_library(api qfence_json qfence_forecast qfence_node qfence_security
                   qfence_os Boost::headers OpenSSL::SSL PkgConfig::prometheus)

# Embeds the web page and the OpenAPI document.
file(GLOB assets CONFIGURE_DEPENDS openapi.json web/*)
set(assets_source ${PROJECT_BINARY_DIR}/generated/daemon/api/assets.inc)
add_custom_command(
  OUTPUT ${assets_source}
  COMMAND ${CMAKE_COMMAND} "-DINPUTS=${assets}" -DOUTPUT=${assets_source}
          -P ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake
  DEPENDS ${assets} ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake
  VERBATIM)
add_custom_target(api_assets DEPENDS ${assets_source})
add_dependencies(qfence_api api_assets)
add_dependencies(generated_sources api_assets)
