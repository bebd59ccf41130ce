"""The web page's tags, bulk actions, rack drains and readiness, over a model of a cluster."""

import re

from dashboard import open_dashboard
from test_web_page import FAULTY_FETCH_SCRIPT, get_vm, select_vm, send_change


def add_tag(api, tag, *names):
    send_change(api, "POST", "/v1/vms/change", {"action": "set", "vms": names, "add_tags": [tag]})


def test_bulk_restart_changes_only_the_confirmed_vms_and_only_once(start_model_api):
    api = start_model_api()
    add_tag(api, "web", "vm-3", "vm-5")
    names = ("vm-3", "vm-5", "vm-7")
    epochs = {name: get_vm(api, name)["epoch"] for name in names}
    with open_dashboard(api.address, api.admin_token) as page:
        page.enter_text("#vm-tag", "web")
        page.wait_for_text("#vm-count", "2 matching")
        page.click_button("#dashboard", "Change all matching")
        page.click_button("#dialog", "Restart 2")
        page.wait_for_text("#dialog", "Stops, then starts again: vm-3, vm-5.")
        add_tag(api, "web", "vm-7")

        page.driver.execute_script(FAULTY_FETCH_SCRIPT + "window.losesReplies = true;")
        page.click_button("#dialog", "Restart")
        page.wait_for_text("#notifications", "Restart 2 VMs: outcome unknown")
        page.wait_until(lambda: page.find_element("#vms").text.count("pending") == 2)
        api.send_request("POST", "/model/settle")
        page.driver.execute_script("window.losesReplies = false;")
        page.wait_for_text("#notifications .good", "Restart 2 VMs: 2 done")
        assert [get_vm(api, name)["epoch"] - epochs[name] for name in names] == [1, 1, 0]


def test_bulk_tag_is_shown_and_an_overridden_disable_is_a_failure(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        page.enter_text("#vm-search", "vm-4")
        page.wait_for_text("#vm-count", "2 matching")
        page.click_button("#dashboard", "Change all matching")
        page.click_button("#dialog", "Tag 2")
        page.enter_text("#dialog input", "billing")
        page.click_button("#dialog", "Tag")
        page.wait_for_text("#vms", "billing")
        assert get_vm(api, "vm-40")["tags"] == ["billing"]

        page.click_button("#dashboard", "Change all matching")
        page.click_button("#dialog", "Disable 2")
        page.click_button("#dialog", "Disable")
        page.wait_for_text("#notifications", "Disable 2 VMs: 0 done, 2 in progress")
        send_change(api, "POST", "/v1/vms/vm-40/enable")
        page.wait_for_text("#notifications .bad", "1 done, 1 failed (vm-40 is running")


def test_confirmation_names_an_affinity_group_that_a_tag_forms(start_model_api):
    api = start_model_api()
    add_tag(api, "pair", "vm-17", "vm-18")
    send_change(api, "PUT", "/v1/rules/pair", {"kind": "affinity", "tags": ["pair"]})
    with open_dashboard(api.address, api.admin_token) as page:
        select_vm(page, "vm-17")
        page.click_button("#vms", "Relocate")
        page.wait_for_text("#dialog", "vm-17, vm-18 (an affinity group)")


def test_rack_is_drained_and_gets_its_vms_back(start_model_api):
    api = start_model_api()

    def list_rack_vms():
        return [vm["name"] for vm in api.send_request("GET", "/v1/vms?rack=r2")[1]["vms"]]

    names = list_rack_vms()
    with open_dashboard(api.address, api.admin_token) as page:
        for verb, outcome, expected_names in (("Drain", "no VM remains", []),
                                              ("Undrain", "it accepts VMs", names)):
            page.click_button("#racks", "r2")
            page.click_button("#dialog", verb)
            if verb == "Undrain":
                page.find_element("#dialog input").click()
            page.wait_until(lambda: set(names) == set(
                re.findall(r"vm-\d+", page.find_element("#dialog").text)))
            page.click_button("#dialog", verb)
            page.wait_for_text("#notifications", f"{verb} r2: in progress, 10 VMs remaining")
            api.send_request("POST", "/model/settle")
            page.wait_for_text("#notifications", f"{verb} r2: {outcome}")
            assert list_rack_vms() == expected_names


def test_label_change_names_the_vm_that_it_moves_and_keeps_a_concurrent_label(start_model_api):
    api = start_model_api()
    host = get_vm(api, "vm-17")["host"]
    for name in (host, "r4-h2" if host != "r4-h2" else "r4-h1"):
        send_change(api, "PATCH", f"/v1/hosts/{name}", {"labels": ["gpu"]})
    send_change(api, "PUT", "/v1/rules/gpu",
                {"kind": "required_location", "vms": ["vm-17"], "labels": ["gpu"]})
    with open_dashboard(api.address, api.admin_token) as page:
        page.click_button("#racks", host)
        page.wait_for_text("#dialog", "Labels\ngpu")
        page.click_button("#dialog", "Label")
        page.enter_text("#dialog input", "ssd")
        page.wait_for_text("#dialog", "without live_migration: vm-17.")
        send_change(api, "PATCH", f"/v1/hosts/{host}", {"add_labels": ["new"]})
        page.click_button("#dialog", "Label")
        page.wait_for_text("#notifications", f"Label {host}: stored")
    assert set(api.send_request("GET", f"/v1/hosts/{host}")[1]["host"]["labels"]) == {"new", "ssd"}


def test_restart_of_one_vm_does_not_read_the_list_of_all(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        select_vm(page, "vm-17")
        page.confirm_action("#vms", "Restart")
        page.wait_for_text("#notifications", "1 in progress")
        api.send_request("POST", "/model/settle")
        page.wait_for_text("#notifications .good", "Restart vm-17: 1 done")
        assert not page.driver.execute_script(
            "return performance.getEntriesByName(location.origin + '/v1/vms')")


def test_release_is_in_progress_while_the_removed_vm_is_stopping(start_model_api):
    api = start_model_api()
    send_change(api, "POST", "/v1/vms", {"name": "db", "memory_mib": 16, "vcpus": 1,
                                         "libvirt_xml": "<domain><devices/></domain>"})
    with open_dashboard(api.address, api.admin_token) as page:
        select_vm(page, "db")
        page.click_button("#vms", "db")
        page.click_button("#dialog", "Release")
        page.wait_for_text("#dialog", "Keeps running under plain libvirt")
        page.click_button("#dialog", "Release")
        page.wait_for_text("#notifications", "1 in progress (db is running")
        api.send_request("DELETE", "/v1/vms/db")  # The model has no host that defines the domain.
        page.wait_for_text("#notifications", "1 in progress (db is stopping")


def test_readiness_names_the_vm_that_no_other_host_can_start(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.read_only_token) as page:
        page.click_button("#dashboard", "Eligible hosts")
        page.wait_for_text("#dialog", "Every VM can start on another host")
        send_change(api, "PUT", "/v1/rules/pin", {
            "kind": "required_location", "vms": ["vm-17"], "hosts": [get_vm(api, "vm-17")["host"]]})
        page.wait_for_text("#dialog", "No other host can start 1 VM")
        page.wait_for_text("#dialog tbody", "vm-17 0")
        page.click_button("#dialog", "Close")
        page.click_button("#vms", "vm-16")
        page.wait_for_text("#dialog", "Other hosts that can start it\n7")
