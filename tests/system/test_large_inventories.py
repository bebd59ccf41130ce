"""An inventory that exceeds one request, and a state that exceeds one snapshot segment."""

import json

from placement_helpers import list_followers
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until

GUEST_COUNT = 850


def format_guest(index):
    xml = f"<domain><title>{index:060000}</title></domain>"
    return (f'[[vms]]\nname = "guest-{index}"\nmemory_mib = 64\nvcpus = 1\nenabled = false\n'
            f'libvirt_xml = "{xml}"\n')


def run_apply(lab, path, *arguments, expected_status=0):
    result = lab.run_cli("vm", "apply", path, "--json", *arguments)
    assert result.returncode == expected_status, result.stderr
    return json.loads(result.stdout)


def test_inventory_beyond_one_request_is_applied_exported_and_replicated(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(rack_count=3))
    old_names = set(lab.get_vms())
    path = tmp_path / "vms.toml"
    text = "".join(map(format_guest, range(GUEST_COUNT)))
    pinned_vm = '[[vms]]\nname = "pinned"\nmemory_mib = 64\nvcpus = 1\n'
    rule = '[[rules]]\nname = "pin"\nkind = "required_location"\nvms = ["pinned"]\nracks = ["r3"]\n'

    path.write_text(text + pinned_vm + 'initial_hosts = ["no-such-rack"]\n')
    assert "no-such-rack" in run_apply(lab, path, expected_status=2)["error"]["message"]
    path.write_text(pinned_vm + text + rule)
    response = run_apply(lab, path, "--prune", "--dry-run")
    assert len(response["added"]) == GUEST_COUNT + 1 and set(response["removed"]) == old_names
    assert set(lab.get_vms()) == old_names

    assert len(run_apply(lab, path, "--prune", "--wait")["added"]) == GUEST_COUNT + 1
    vms = lab.get_vms()
    assert len(vms) == GUEST_COUNT + 1 and vms["pinned"]["host"] == "r3-h1"
    history = lab.get_json("/v1/vms/pinned/explain")["history"]
    hosts = {transition.get("host") for transition in history}
    assert hosts - {None, ""} == {"r3-h1"}

    assert lab.run_cli("vm", "set", "guest-*", "--priority", "7").returncode == 0
    assert lab.run_cli("vm", "export", "--output", path).returncode == 0
    response = run_apply(lab, path, "--prune")
    assert (response["unchanged_count"], response["updated"]) == (GUEST_COUNT + 1, [])

    follower = list_followers(lab)[0]
    lab.inject("crash", hosts=[follower], target="daemon")
    lab.inject("restart", hosts=[follower], disk="empty")
    wait_until(lambda: len(lab.get_vms(via=follower)) == GUEST_COUNT + 1)
    assert lab.get_json("/v1/vms/guest-849", via=follower)["spec"]["priority"] == 7


def test_batches_start_no_stored_vm_before_its_rule_and_prune_none_that_a_rule_names(
        start_lab, tmp_path):
    lab = start_lab(make_small_fleet(rack_count=3, vm_count=1))
    path = tmp_path / "vms.toml"
    guests = "".join(map(format_guest, range(GUEST_COUNT)))
    names = [f"pinned-{index}" for index in range(6)]

    def format_vms(enabled):
        return "".join(f'[[vms]]\nname = "{name}"\nmemory_mib = 64\nvcpus = 1\n'
                       f'enabled = {enabled}\n' for name in names)

    def format_rule(vms):
        return (f'[[rules]]\nname = "pin"\nkind = "required_location"\nvms = {json.dumps(vms)}\n'
                'racks = ["r3"]\n')

    path.write_text(format_vms("false"))
    run_apply(lab, path)
    path.write_text(format_vms("true") + guests + format_rule([*names, "vm-1"]))
    assert "vm-1" in run_apply(lab, path, "--prune", expected_status=2)["error"]["message"]
    assert set(lab.get_vms()) == {*names, "vm-1"}

    path.write_text(format_vms("true") + guests + format_rule(names))
    run_apply(lab, path, "--wait")
    hosts = {transition.get("host") for name in names
             for transition in lab.get_json(f"/v1/vms/{name}/explain")["history"]}
    assert hosts - {None, ""} == {"r3-h1"}


def test_batches_store_nothing_if_the_rules_would_exceed_their_limit(start_lab, tmp_path):
    lab = start_lab(make_small_fleet(rack_count=1, vm_count=2))
    assert lab.run_cli("rule", "add", "host-spread", "stored", "--vms", "vm-1,vm-2").returncode == 0
    path = tmp_path / "vms.toml"
    path.write_text("".join(map(format_guest, range(GUEST_COUNT))) + "".join(
        f'[[rules]]\nname = "rule-{index}"\nkind = "host_spread"\ntags = ["web"]\n'
        for index in range(10_000)))
    result = lab.run_cli("vm", "apply", path)
    assert result.returncode != 0 and "the limit is 10000 rules" in result.stderr
    assert set(lab.get_vms()) == {"vm-1", "vm-2"}
