"""The web page's filters, messages and dialogs, on a running cluster."""

from selenium.webdriver.common.keys import Keys

from dashboard import open_lab_dashboard
from qfence_lab.fleet import make_small_fleet
from qfence_lab.live import wait_until
from test_cli import run_cli


def test_filters_select_a_rack_and_the_vms_that_await_a_fence(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=1, vm_count=6))
    run_cli(lab, "cluster disarm --wait")  # The VMs then await the fence for good.
    lab.inject("crash", hosts=["r3-h1"])
    with open_lab_dashboard(lab, "r1-h1") as page:
        page.wait_for_count("#vms tr", 6)
        page.select_option("#vm-state", "host failed")
        page.wait_for_count("#vms tr", 2)
        page.wait_for_text("#vms", "r3-h1")
        page.select_option("#vm-state", "any state")
        page.select_option("#vm-host", "rack r2")
        page.wait_for_text("#vms", "r2-h1")
        page.wait_for_count("#vms tr", 2)
    run_cli(lab, "host confirm-off r3-h1")


def test_bulk_change_offers_the_remaining_vms_and_enter_confirms_a_tag(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=1, vm_count=3))
    with open_lab_dashboard(lab, "r1-h1") as page:
        page.click_button("body", "Change all matching")
        page.click_button("#dialog", "Restart 3")
        page.wait_for_text("#dialog", "vm-1, vm-2, vm-3")
        run_cli(lab, "vm stop vm-2 --wait")
        page.wait_until(lambda: page.find_element("#dialog .primary").is_enabled()
                        or "Check again" in page.find_element("#dialog").text)
        is_refused = "Check again" in page.find_element("#dialog").text
        page.click_button("#dialog", "Check again" if is_refused else "Restart")
        page.wait_for_text("#dialog", "vm-1, vm-3")
        page.click_button("#dialog", "Restart")
        page.wait_for_text("#notifications", "2 done")

        page.click_button("#vms", "vm-1")
        page.click_button("#dialog", "Tag")
        page.wait_for_text("#dialog", "Gets the tag")
        assert "invalid" not in page.find_element("#dialog").text
        page.enter_text("#dialog input", "web")
        page.wait_until(lambda: page.find_element("#dialog .primary").is_enabled())
        page.find_element("#dialog input").send_keys(Keys.ENTER)
        wait_until(lambda: lab.get_vms()["vm-1"].get("tags") == ["web"])


def test_messages_have_units_and_a_plan_can_be_searched(start_lab):
    lab = start_lab(make_small_fleet(rack_count=3, hosts_per_rack=1, vm_count=6))
    run_cli(lab, "vm add huge --memory-mib 4194304 --vcpus 1")
    run_cli(lab, "vm set vm-1 --memory-mib 96")
    with open_lab_dashboard(lab, "r1-h1") as page:
        page.wait_for_text("#vms", "needs 4,096 GiB")
        page.wait_for_text("#vms", "iB free")
        page.wait_for_text("#vms", "a changed definition awaits a restart")
        page.enter_text("#plan-selectors", "," + Keys.ENTER)
        page.wait_for_text("#plan", "Name at least one host or rack")
        page.enter_text("#plan-selectors", lab.get_vms()["vm-1"]["host"] + Keys.ENTER)
        page.wait_for_text("#plan", "2 VMs placed")
        page.enter_text("#plan input", "vm-1")
        page.wait_for_count("#plan .scroll:last-child tbody tr", 1)
