from qfence_lab.machines.collection import thin_writer_log


def format_row(time_s, instance, operation="write", result="accepted", disk="a"):
    return f"{time_s * 10**9},{operation},{disk},h,{instance},1,{result},0,0,1,1\n".encode()


def test_thinning_keeps_the_ends_of_a_run_and_one_write_in_each_minute():
    rows = [format_row(time_s, "x") for time_s in range(0, 100, 10)]
    assert thin_writer_log(rows) == rows[0] + rows[6] + rows[9]


def test_thinning_keeps_both_sides_of_a_second_writer_and_every_other_row():
    rows = [format_row(0, "x", "open"), format_row(1, "x"), format_row(2, "x"),
            format_row(3, "z", disk="b"), format_row(4, "x"), format_row(5, "y"),
            format_row(6, "x"), format_row(7, "x", result="rejected"), format_row(8, "x"), b"9,wr"]
    assert thin_writer_log(rows) == b"".join(rows[:2] + rows[3:])
