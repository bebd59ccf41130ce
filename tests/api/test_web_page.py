"""The web page in Chromium, over a model of a cluster."""

import re

from selenium.webdriver import ActionChains

from dashboard import open_dashboard

# Changes reach the server, but their replies are lost while `losesReplies` is set. No request
# leaves the page while `isOffline` is set.
FAULTY_FETCH_SCRIPT = """
    const originalFetch = window.fetch;
    window.sentKeys = [];
    window.fetch = async (url, options) => {
        const key = options.headers?.['Idempotency-Key'];
        const response = window.isOffline ? null : await originalFetch(url, options);
        if (key) sentKeys.push(key);
        if (!response || (key && window.losesReplies)) throw new TypeError('Failed to fetch');
        return response;
    };"""


def send_change(api, method, path, body=None):
    status, content = api.send_request(method, path, body)
    assert status == 200, content
    api.send_request("POST", "/model/settle")


def get_vm(api, name):
    return api.send_request("GET", f"/v1/vms/{name}")[1]["vm"]


def fail_rack(api, rack):
    api.send_request("POST", f"/model/silence/{rack}")
    send_change(api, "POST", f"/model/fence/{rack}")


def select_vm(page, name):
    page.enter_text("#vm-search", name)
    page.wait_for_text("#vm-count", "1 matching, page 1")
    page.wait_for_count("#vms tr", 1)
    page.wait_for_text("#vms", name)


def test_sign_in_reports_a_bad_token_and_the_page_loads_nothing_external(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address) as page:
        page.enter_text("#token", "wröng\n")
        page.wait_for_text("#sign-in-error", "the token is unknown")
        page.enter_text("#token", api.read_only_token + "\n")
        page.wait_for_count(".host.good", 8)
        urls = page.driver.execute_script(
            "return performance.getEntriesByType('resource').map(entry => entry.name)")
        assert {url.split("/")[2] for url in urls} == {api.address}

        page.wait_for_text("header", "read-only")
        page.wait_for_count("#vms tr", 20)
        page.wait_for_count("#vms td:last-child button:enabled", 0)
        page.click_button("header", "Sign out")
        page.wait_for_text("#sign-in", "API token")


def test_operator_steers_a_vm_and_drains_a_host(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        def settle_and_expect(change, outcome):
            page.wait_for_text("#notifications", f"{change}: in progress")
            api.send_request("POST", "/model/settle")
            page.wait_for_text("#notifications", f"{change}: {outcome}")

        assert api.admin_token not in page.driver.current_url
        page.click_button("#dashboard", "Next")
        page.wait_for_text("#vms", "vm-21")
        select_vm(page, "vm-17")

        page.confirm_action("#vms", "Disable")
        settle_and_expect("Disable vm-17", "stopped")
        page.wait_for_text("#vms", "stopped")
        page.confirm_action("#vms", "Enable")
        settle_and_expect("Enable vm-17", "running on")
        page.wait_for_text("#vms", "running")

        source = get_vm(api, "vm-17")["host"]
        destination = "r3-h1" if source != "r3-h1" else "r3-h2"
        page.click_button("#vms", "Relocate")
        page.select_option("#dialog select", destination)
        page.click_button("#dialog", "Relocate")
        settle_and_expect("Relocate vm-17", f"running on {destination}")
        page.wait_for_text("#vms", f"running {destination}")

        page.click_button("#racks", destination)
        page.click_button("#dialog", "Drain")
        page.wait_for_text("#dialog", "vm-17")
        page.click_button("#dialog", "Drain")
        settle_and_expect(f"Drain {destination}", "no VM remains")
        page.wait_for_text(f".host[name={destination}]", "drained")

        page.click_button("#dashboard", "Search")
        page.select_option("#dialog select", "host")
        page.enter_text("#dialog input", destination)
        page.wait_for_count("#dialog tbody tr", 1)
        page.wait_for_text("#dialog tbody", "drained")


def test_change_with_lost_replies_stays_pending_and_takes_effect_once(start_model_api):
    api = start_model_api()
    epoch = get_vm(api, "vm-17")["epoch"]
    with open_dashboard(api.address, api.admin_token) as page:
        page.driver.execute_script(FAULTY_FETCH_SCRIPT + "window.losesReplies = true;")
        select_vm(page, "vm-17")
        page.confirm_action("#vms", "Relocate")
        page.wait_for_text("#notifications", "Relocate vm-17: outcome unknown, retrying")
        page.wait_for_text("#vms", "pending")
        page.wait_for_count("#vms td:last-child button:enabled", 0)

        api.send_request("POST", "/model/settle")
        page.driver.execute_script("window.losesReplies = false;")
        page.wait_for_text("#notifications", "Relocate vm-17: running on")
        keys = page.driver.execute_script("return sentKeys")
        assert len(keys) > 1 and len(set(keys)) == 1
        assert get_vm(api, "vm-17")["epoch"] == epoch + 1


def test_confirmation_names_the_affinity_group_and_refuses_a_forbidden_host(start_model_api):
    api = start_model_api()
    for name, rule in {"a": {"kind": "affinity", "vms": ["vm-17", "vm-18"]},
                       "b": {"kind": "affinity", "vms": ["vm-18", "vm-19"]},
                       "zone": {"kind": "required_location", "vms": ["vm-17"],
                                "racks": ["r1", "r2"]}}.items():
        send_change(api, "PUT", f"/v1/rules/{name}", rule)
    with open_dashboard(api.address, api.admin_token) as page:
        select_vm(page, "vm-17")
        page.click_button("#vms", "Relocate")
        page.wait_for_text("#dialog", "vm-17, vm-18, vm-19 (an affinity group)")
        page.select_option("#dialog select", "r3-h1")
        page.wait_for_text("#dialog .banner.bad", "zone")
        page.wait_for_count("#dialog button.primary:disabled", 1)


def test_double_click_enables_one_vm_and_an_emptied_page_is_left(start_model_api):
    api = start_model_api()
    for number in range(1, 22):
        send_change(api, "POST", f"/v1/vms/vm-{number}/disable")
    with open_dashboard(api.address, api.admin_token) as page:
        page.select_option("#vm-state", "stopped")
        page.wait_for_text("#vm-count", "21 matching")
        page.click_button("#dashboard", "Next")
        page.wait_for_text("#vm-count", "page 2")
        page.click_button("#vms", "Enable")
        button = page.find_element("#dialog button.primary:enabled")
        ActionChains(page.driver).double_click(button).perform()
        page.wait_for_text("#vm-count", "20 matching, page 1")
        page.wait_for_count("#notifications .banner", 1)
        page.wait_for_count("dialog[open]", 0)


def test_drain_names_the_vm_that_cannot_move_and_rebalancing_ends(start_model_api):
    api = start_model_api()
    host = get_vm(api, "vm-17")["host"]
    send_change(api, "PUT", "/v1/rules/pin",
                {"kind": "required_location", "vms": ["vm-17"], "hosts": [host]})
    with open_dashboard(api.address, api.admin_token) as page:
        page.click_button("#racks", host)
        page.click_button("#dialog", "Drain")
        page.wait_for_text("#dialog .bad", "vm-17 would find no other host")
        page.find_element("#dialog button.primary:disabled")
        page.find_element("#dialog input[type=checkbox]").click()
        page.wait_for_text("#dialog", "vm-17 cannot move")
        page.click_button("#dialog", "Drain")
        page.wait_for_text("#notifications", "vm-17 cannot move")
        api.send_request("POST", "/model/settle")
        page.wait_for_text("#drains", "vm-17 cannot move")

        send_change(api, "POST", f"/v1/hosts/{host}/undrain")
        specs = api.send_request("GET", "/v1/vms?view=spec")[1]["vms"]
        send_change(api, "POST", "/v1/vms/apply",
                    {"vms": [{**spec, "live_migration": True} for spec in specs]})
        page.click_button("#dashboard", "Rebalance")
        page.wait_for_text("#dialog table", host)
        page.click_button("#dialog", "Start")
        page.wait_for_text("#notifications", "Start rebalancing: in progress")
        api.send_request("POST", "/model/settle")
        page.wait_for_text("#notifications", "Start rebalancing: ended, 0 moves remaining")


def test_every_value_is_unknown_without_an_answer_or_a_quorum(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        def expect_unknown_view(cause):
            page.wait_for_text("#connection", cause)
            page.wait_for_count(".host.unknown", 8)
            page.wait_for_count(".good:not(li)", 0)
            for selector in ["#overview", "#vms", "#queue", "#recovery", "#incidents", "#drains",
                             "#datastores", "#events", "#dialog"]:
                page.wait_for_text(selector, "Unknown")

        page.click_button("#racks", "r1-h1")
        page.wait_for_text("#dialog", "online")
        page.driver.execute_script(FAULTY_FETCH_SCRIPT + "window.isOffline = true;")
        expect_unknown_view("does not answer")
        page.wait_for_text("#connection", "Try:r1-h1r2-h1r3-h1r1-h2")

        page.driver.execute_script("window.isOffline = false;")
        api.send_request("POST", "/model/silence/r1")
        page.wait_for_text("#dialog", "its lease renewals do not reach this host")
        api.send_request("POST", "/model/silence/r2")
        expect_unknown_view("No quorum: this host reaches 4 of 8 voters and needs 5")
        page.wait_for_text("#connection", "Try:r1-h1r2-h1")


def test_plan_and_incident_include_a_vm_without_ha(start_model_api):
    api = start_model_api(vm_count=0)
    send_change(api, "POST", "/v1/vms/apply", {"vms": [
        {"name": name, "memory_mib": 1024, "vcpus": 1, "ha": name != "manual",
         "initial_hosts": ["r1"]} for name in ["db", "web", "manual"]]})
    with open_dashboard(api.address, api.admin_token) as page:
        page.enter_text("#plan-selectors", "r1\n")
        page.wait_for_text("#plan .warning", "2 VMs placed, 0 queued, 1 would stay stopped")
        page.enter_text("#plan-selectors", "r1 r2\n")
        page.wait_for_text("#plan", "every VM stops")

        fail_rack(api, "r1")
        page.wait_for_text("#recovery", "2 of 3 VMs back; 1 needs an operator")
        page.wait_for_text("#recovery", "+0.00 s fault")
        page.wait_for_text("#down-vms", "manual")
        page.wait_for_text("#overview .statistic.warning:nth-child(3)", "2 / 3")
        page.wait_for_text("#incidents", "2 of 3 VMs back, 1 still down")
        incident = api.send_request("GET", "/v1/incidents")[1]["incidents"][0]
        page.click_button("#incidents", f"incident-{incident['id']}")
        page.wait_until(lambda: re.search(r"r1-h1 \d{4}-\d\d-\d\d \d\d:\d\d:\d\d \w+",
                                          page.find_element("#dialog").text))
        page.wait_for_text("#dialog .badge.bad", "down")


def test_page_follows_a_new_datastore_and_the_removal_of_a_host_and_its_token(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.read_only_token) as page:
        page.select_option("#vm-host", "r1-h1")
        page.wait_for_text("#vm-count", "5 matching")
        fail_rack(api, "r1")
        send_change(api, "DELETE", "/v1/hosts/r1-h1")
        page.wait_for_text("#vm-count", "40 matching")
        send_change(api, "POST", "/v1/datastores",
                    {"name": "images", "type": "nfs", "path": "/srv"})
        page.wait_for_text("#datastores", "images nfs")

        page.click_button("#racks", "r2-h1")
        send_change(api, "DELETE", "/v1/tokens/viewer")
        page.wait_for_text("#sign-in-error", "the token is unknown or was removed")
        page.wait_for_count("dialog[open], .host", 0)


def test_shortage_shows_in_the_plan_and_then_in_the_queue(start_model_api):
    api = start_model_api(vm_count=400)
    with open_dashboard(api.address, api.admin_token) as page:
        page.wait_for_text("#banners", "would leave 16 VMs queued (16 GiB, 16 vCPUs)")
        page.enter_text("#plan-selectors", "r1\n")
        page.wait_for_text("#plan", "Loss of 2 hosts: 84 VMs placed, 16 queued")

        fail_rack(api, "r1")
        page.wait_for_text("#queue", "16 VMs queued; the first 10")
        page.wait_for_text("#queue", "no capacity")
        page.wait_for_text("#recovery", "84 running again")
        page.click_button("#queue", "Show all")
        page.wait_for_count("#vms tr", 16)
        page.wait_until(lambda: re.findall(r"#(\d+)\nno capacity", page.find_element("#vms").text)
                        == [str(position) for position in range(1, 17)])


def test_longest_name_keeps_the_actions_in_view_and_a_row_keeps_the_focus(start_model_api):
    api, name = start_model_api(), "x" * 63
    send_change(api, "POST", "/v1/vms", {"name": name, "memory_mib": 1, "vcpus": 1,
                                         "enabled": False})
    with open_dashboard(api.address, api.admin_token) as page:
        page.driver.set_window_size(1280, 800)
        select_vm(page, "xxx")
        page.confirm_action("#vms", "Enable")
        page.wait_for_text("#notifications", "in progress")
        api.send_request("POST", "/model/settle")
        page.wait_for_text("#vms", "running")
        assert page.driver.execute_script("""
            const container = document.querySelector('#vms').closest('.scroll');
            return [container.scrollWidth - container.clientWidth,
                    container.contains(document.activeElement)]""") == [0, True]


def test_markup_in_a_message_stays_text(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        page.enter_text("#plan-selectors", "<i>r1</i>\n")
        page.wait_for_text("#plan", "<i>r1</i>")
        page.wait_for_count("#plan i", 0)


def test_page_stays_small_and_keeps_its_tiles_at_1000_hosts(start_model_api):
    api = start_model_api(rack_count=25, hosts_per_rack=40, vm_count=40_000)
    with open_dashboard(api.address, api.admin_token) as page:
        page.wait_for_count(".host.good", 1000)
        tile = page.find_element(".host[name=r3-h1]")
        api.send_request("POST", "/model/silence/r3")
        page.wait_for_count(".host.warning", 40)
        assert "warning" in tile.get_attribute("class")
        page.enter_text("#vm-search", "vm-39999")
        page.wait_for_count("#vms tr", 1)
        for rack in ("r3", "r4", "r5"):
            fail_rack(api, rack)
        page.wait_for_text("#recovery", "120 hosts of 3 racks")
        assert page.driver.execute_script("return document.querySelectorAll('*').length") < 5000
