qfence_add_program(qfence-lab-exec)
