qfence_add_library(host qfence_lease qfence_agent_proto qfence_storage_proto qfence_domain_xml
                   qfence_nbd qfence_watchdog_protocol)
