"""Open bugs that need a program or a backup of an earlier release."""

from known_issue import check_promise, mark_known_issue
from test_rolling_upgrade import start_mixed_lab


@mark_known_issue("a host of the previous release does not know that an upgrade is unfinished")
def test_doctor_reports_an_unfinished_upgrade_through_any_host(start_unchecked_lab):
    lab, upgraded_host = start_mixed_lab(start_unchecked_lab)
    outputs = {name: lab.run_cli("doctor", "--endpoint", host.api_address).stdout
               for name, host in lab.hosts.items()}
    assert "upgrade is unfinished" in outputs[upgraded_host]
    check_promise(all("upgrade is unfinished" in output for output in outputs.values()))
