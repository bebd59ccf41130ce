find_package(Boost REQUIRED)

qfence_add_proto_library(cluster)
qfence_add_library(cluster qfence_base qfence_cluster_proto qfence_lease qfence_libvirt_xml
                   Boost::headers)
