qfence_add_unit_test(cli qfence_cli)
