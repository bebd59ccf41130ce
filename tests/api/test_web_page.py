"""The web page in Chromium, over a model of a cluster."""

from dashboard import open_dashboard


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

        page.click_button("#vms", "Disable")
        page.click_button("#dialog", "Disable")
        page.wait_for_text("#notifications", "refused: token viewer is read-only")
        page.click_button("header", "Sign out")
        page.wait_for_text("#sign-in", "API token")


def test_operator_steers_a_vm_and_drains_a_host(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        def settle_after(notification):
            page.wait_for_text("#notifications", f"{notification}: stored at revision")
            api.send_request("POST", "/model/settle")

        assert api.admin_token not in page.driver.current_url
        page.click_button("#dashboard", "Next")
        page.wait_for_text("#vms", "vm-21")
        page.enter_text("#vm-search", "vm-17")
        page.wait_for_count("#vms tr", 1)

        page.click_button("#vms", "Disable")
        page.click_button("#dialog", "Disable")
        settle_after("disable vm-17")
        page.wait_for_text("#vms", "stopped")
        page.click_button("#vms", "Enable")
        settle_after("enable vm-17")
        page.wait_for_text("#vms", "running")

        source = api.send_request("GET", "/v1/vms/vm-17")[1]["vm"]["host"]
        destination = "r3-h1" if source != "r3-h1" else "r3-h2"
        page.click_button("#vms", "Relocate")
        page.select_option("#dialog select", destination)
        page.click_button("#dialog", "Relocate")
        settle_after("relocate vm-17")
        page.wait_for_text("#vms", f"running {destination}")

        page.click_button("#racks", destination)
        page.click_button("#dialog", "Drain")
        settle_after(f"drain {destination}")
        page.wait_for_text(f".host[name={destination}]", "drained")


def test_shortage_shows_in_the_plan_and_then_in_the_queue(start_model_api):
    api = start_model_api(vm_count=400)
    with open_dashboard(api.address, api.admin_token) as page:
        page.wait_for_text("#banners", "would leave 16 VMs queued")
        page.enter_text("#plan-selectors", "r1\n")
        page.wait_for_text("#plan", "Loss of 2 hosts: 84 VMs placed, 16 queued")

        for path in ["silence/r1", "fence/r1", "settle"]:
            api.send_request("POST", f"/model/{path}")
        page.wait_for_text("#queue", "no capacity")
        page.wait_for_text("#recovery", "84 running again")
        page.select_option("#vm-state", "queued")
        page.wait_for_count("#vms tr", 16)

        api.send_request("POST", "/model/silence/r2")
        page.wait_for_text("#banners", "No quorum: this host reaches 4 of 8 voters and needs 5")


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
        assert page.driver.execute_script("return document.querySelectorAll('*').length") < 5000
