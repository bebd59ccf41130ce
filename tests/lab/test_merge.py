import json
import os

from qfence_lab.merge import merge_logs
from qfence_lab.pending_leases import restore_pending_leases


def write_host_file(directory, host, name, content):
    path = directory / "work" / "cluster" / "hosts" / host / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(content)


def format_placement(time_ns, source, revision):
    return json.dumps({"time_ns": time_ns, "source": source, "type": "vm", "revision": revision,
                       "vm": "db-1", "host": "a", "state": "starting", "epoch": revision}) + "\n"


def test_keeps_earliest_copy_of_a_change_and_the_row_after_a_truncated_one(tmp_path):
    write_host_file(tmp_path, "a", "qfenced-events.jsonl",
                    format_placement(10, "a", 5) + '{"time_ns":1' + format_placement(30, "a", 6))
    write_host_file(tmp_path, "b", "qfenced-events.jsonl", format_placement(20, "b", 5))
    merge_logs(tmp_path)
    assert (tmp_path / "placements.csv").read_text().splitlines() == [
        "time_ns,revision,vm,host,state,epoch", "10,5,db-1,a,starting,5", "30,6,db-1,a,starting,6"]


def test_keeps_the_reset_of_a_host_that_follows_a_row_of_another_type(tmp_path):
    write_host_file(tmp_path, "a", "qfenced-events.jsonl", "".join(
        json.dumps({"time_ns": time_s * 10**9, "type": row_type, "host": "a", "event": "reset"})
        + "\n" for time_s, row_type in ((20, "watchdog"), (21, "host"), (22, "host"))))
    merge_logs(tmp_path)
    assert json.loads((tmp_path / "hosts.jsonl").read_text())["time_ns"] == 21 * 10**9


def test_merges_leases_in_numeric_time_order_and_drops_a_truncated_row(tmp_path):
    write_host_file(tmp_path, "a", "leases.csv", "9,a,1,50\n100,a,1,150\n200,a,1,2")
    write_host_file(tmp_path, "b", "leases.csv", "10,b,1,60\n")
    merge_logs(tmp_path)
    assert (tmp_path / "leases.csv").read_text().splitlines()[1:] == [
        "9,a,1,50", "10,b,1,60", "100,a,1,150"]


def test_restores_each_pending_lease_row_once(tmp_path):
    (tmp_path / "leases.csv").write_text("1,a,1,50\n2,a,1,60\n3,a,")
    (tmp_path / "pending").write_text("2,a,1,60\n3,a,1,70\n4,a,1,80\n5,a")
    restore_pending_leases(os.open(tmp_path / "pending", os.O_RDONLY), tmp_path / "leases.csv")
    assert (tmp_path / "leases.csv").read_text() == "1,a,1,50\n2,a,1,60\n3,a,1,70\n4,a,1,80\n"
