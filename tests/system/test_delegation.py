"""An operator's token and an expiring one, through the CLI and the web page."""

from dashboard import open_lab_dashboard
from qfence_lab.live import wait_until
from test_cli import read_json, run_cli
from test_selectors import get_field, start_tagged_lab


def write_client_config(lab, name, options):
    """Returns the CLI's options for a new token."""
    admin_config_path = lab.cluster.client_config_path
    token = run_cli(lab, f"token add {name} {options}").stdout
    admin_config_path.with_name(f"{name}.token").write_text(token)
    config_path = admin_config_path.with_name(f"{name}.toml")
    config_path.write_text(admin_config_path.read_text().replace("admin.token", f"{name}.token"))
    return ["--config", config_path]


def test_operator_changes_only_its_vms(start_lab, tmp_path):
    lab = start_tagged_lab(start_lab, tmp_path)
    options = write_client_config(lab, "team", "--role operator --scope-tags web")
    assert "operator" in run_cli(lab, "token show", *options).stdout

    run_cli(lab, "vm stop *-1 --wait", *options)
    assert get_field(lab, "state") == {"web-1": "stopped", "web-2": "running", "db-1": "running"}
    run_cli(lab, "vm start --tag prod --wait", *options)
    run_cli(lab, "vm relocate web-2 --to r2-h1 --wait", *options)
    run_cli(lab, "vm restart * --wait", *options)
    epochs = get_field(lab, "epoch")
    assert epochs["db-1"] == 1 < epochs["web-1"]

    refused_commands = ["vm stop db-1", "vm stop web-1 db-1", "vm set web-1 --priority 900",
                        "vm remove web-1", "host drain r1-h1", "token add other --role admin"]
    for command in refused_commands:
        assert "token team" in run_cli(lab, command, *options, expected_status=1).stderr
    records = read_json(lab, "audit")["records"]
    assert sum(record["actor"] == "team" and bool(record["error"])
               for record in records) == len(refused_commands)
    assert get_field(lab, "epoch") == epochs

    with open_lab_dashboard(lab, "r1-h1", "team.token") as page:
        page.wait_for_text("#source", "operator of web")
        page.click_button("body", "Change all matching")
        page.click_button("#dialog", "Disable 2")
        page.click_button("#dialog", "Disable")
        page.wait_for_text("#notifications", "2 done")
    assert get_field(lab, "enabled") == {"web-1": False, "web-2": False, "db-1": True}


def test_token_expires_in_an_idle_cluster(start_lab, tmp_path):
    lab = start_tagged_lab(start_lab, tmp_path)
    options = write_client_config(lab, "ci", "--role admin --ttl-s 1")
    wait_until(lambda: "token ci has expired" in lab.run_cli("status", *options).stderr)
    assert "has expired" in run_cli(lab, "vm stop db-1", *options, expected_status=1).stderr
    assert "expired" in run_cli(lab, "token list").stdout
