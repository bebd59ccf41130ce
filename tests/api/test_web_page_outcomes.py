"""The web page's previews and outcomes while the cluster changes, over a model of a cluster."""

from dashboard import open_dashboard
from test_web_page import fail_rack, get_vm, select_vm, send_change

# The host loses its quorum between a change's last dry run and its submission.
REFUSING_FETCH_SCRIPT = """
    const originalFetch = window.fetch;
    window.attemptCount = 0;
    window.fetch = async (url, options) => {
        if (!options.headers?.['Idempotency-Key']) return originalFetch(url, options);
        ++window.attemptCount;
        return Response.json({error: {code: 'no_quorum', outcome: 'refused', message: 'minority'}});
    };"""

# Each read of the drains shows another moved VM.
MOVING_DRAIN_SCRIPT = """
    const originalFetch = window.fetch;
    window.fetch = async (url, options) => {
        const response = await originalFetch(url, options);
        if (!String(url).includes('/drains')) return response;
        const body = await response.json();
        body.drains.forEach((drain) => drain.moved.push(crypto.randomUUID()));
        return Response.json(body);
    };"""

# vm-3 has made room since the change.
DISPLACING_FETCH_SCRIPT = """
    const originalFetch = window.fetch;
    window.fetch = async (url, options) => {
        const response = await originalFetch(url, options);
        if (!/events\\?after=\\d+$/.test(String(url))) return response;
        const body = await response.json();
        body.events.push({...body.events[0], vm: 'vm-3', displaced: true});
        return Response.json(body);
    };"""


def test_refused_change_is_not_repeated(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        page.driver.execute_script(REFUSING_FETCH_SCRIPT)
        select_vm(page, "vm-17")
        page.confirm_action("#vms", "Restart")
        page.wait_for_text("#notifications", "Restart vm-17: refused: minority")
        page.wait_for_text("#vms", "running")
        assert page.driver.execute_script("return attemptCount") == 1


def test_outdated_preview_must_be_confirmed_again(start_model_api):
    api = start_model_api()
    source = get_vm(api, "vm-17")["host"]
    host = "r3-h1" if source != "r3-h1" else "r3-h2"
    with open_dashboard(api.address, api.admin_token) as page:
        page.click_button("#racks", host)
        page.click_button("#dialog", "Drain")
        page.find_element("#dialog button.primary:enabled")
        send_change(api, "POST", "/v1/vms/vm-17/relocate", {"to": host})
        page.click_button("#dialog", "Drain")
        page.wait_for_text("#dialog", "nothing was submitted")
        page.wait_for_text("#dialog", "vm-17")
        assert api.send_request("GET", "/v1/drains")[1]["drains"] == []
        page.click_button("#dialog", "Close")

        select_vm(page, "vm-17")
        page.click_button("#vms", "Relocate")
        page.find_element("#dialog button.primary:enabled")
        send_change(api, "POST", "/v1/vms/vm-17/relocate", {"to": source})
        page.click_button("#dialog", "Relocate")
        page.wait_for_text("#dialog", "nothing was submitted")
        page.select_option("#dialog select", host)
        page.click_button("#dialog", "Relocate")
        page.wait_for_text("#notifications", "in progress")
        api.send_request("POST", "/model/settle")
        page.wait_for_text("#notifications .good", f"running on {host}")


def test_outcome_names_a_displaced_vm_that_the_preview_did_not(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        page.driver.execute_script(DISPLACING_FETCH_SCRIPT)
        select_vm(page, "vm-17")
        page.confirm_action("#vms", "Restart")
        page.wait_for_text("#notifications", "in progress")
        api.send_request("POST", "/model/settle")
        page.wait_for_text("#notifications .warning", "not in the preview: vm-3")


def test_undrain_ends_a_drain_that_moves_vms_during_the_confirmation(start_model_api):
    api = start_model_api()
    host = get_vm(api, "vm-17")["host"]
    api.send_request("POST", f"/v1/hosts/{host}/drain")
    with open_dashboard(api.address, api.admin_token) as page:
        page.click_button("#racks", host)
        page.click_button("#dialog", "Undrain")
        page.find_element("#dialog button.primary:enabled")
        page.driver.execute_script(MOVING_DRAIN_SCRIPT)
        page.click_button("#dialog", "Undrain")
        page.wait_for_text("#notifications", "it accepts VMs")


def test_undrain_of_a_fenced_host_says_that_it_is_fenced(start_model_api):
    api = start_model_api()
    send_change(api, "POST", "/v1/hosts/r1-h1/drain")
    fail_rack(api, "r1")
    with open_dashboard(api.address, api.admin_token) as page:
        page.click_button("#racks", "r1-h1")
        page.click_button("#dialog", "Undrain")
        page.find_element("#dialog button.primary:enabled").click()
        page.wait_for_text("#notifications", "undrained, but r1-h1 is fenced")


def test_one_vm_is_tagged_and_an_absent_tag_changes_nothing(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        for verb, outcome in (("Untag", "0 done, 1 unchanged"), ("Tag", "1 done")):
            page.click_button("#vms", "vm-1")
            page.click_button("#dialog", verb)
            page.enter_text("#dialog input", "web")
            page.click_button("#dialog", verb)
            page.wait_for_text("#notifications", f"{verb} vm-1: {outcome}")
    assert [vm["name"] for vm in api.send_request("GET", "/v1/vms?tag=web")[1]["vms"]] == ["vm-1"]


def test_plan_in_a_minority_shows_its_error(start_model_api):
    api = start_model_api()
    for rack in ("r1", "r2"):
        api.send_request("POST", f"/model/silence/{rack}")
    with open_dashboard(api.address, api.admin_token) as page:
        page.wait_for_text("#connection", "No quorum")
        page.enter_text("#plan-selectors", "r3\n")
        page.wait_for_text("#plan", "minority")


def test_duration_shows_that_two_minutes_were_exceeded(start_model_api):
    api = start_model_api()
    with open_dashboard(api.address, api.admin_token) as page:
        assert page.driver.execute_script("""
            const url = new URL('format.js', document.querySelector('script[src]').src);
            return import(url).then(({formatDuration}) =>
                [120000, 120100, 144900, 8100000].map(formatDuration))""") == [
            "2 min", "2 min 1 s", "2 min 25 s", "2 h 15 min"]


def test_summary_does_not_call_a_silent_host_failed(start_model_api):
    api = start_model_api()
    api.send_request("POST", "/model/silence/r1")
    with open_dashboard(api.address, api.admin_token) as page:
        page.wait_for_text("#overview", "10 on hosts that r4-h2 cannot reach")


def test_restart_names_the_vms_that_preemption_stops(start_model_api):
    api = start_model_api(vm_count=512)
    send_change(api, "PATCH", "/v1/settings", {"preemption": True})
    send_change(api, "POST", "/v1/vms/apply",
                {"vms": [{"name": "vm-512", "memory_mib": 3072, "vcpus": 1, "priority": 900}]})
    with open_dashboard(api.address, api.admin_token) as page:
        select_vm(page, "vm-512")
        page.click_button("#vms", "Restart")
        page.wait_for_text("#dialog", "These VMs stop")
        preview = page.find_element("#dialog").text
        page.click_button("#dialog", "Restart")
        page.wait_for_text("#notifications", "in progress")
    api.send_request("POST", "/model/settle")
    names = [vm["name"] for vm in api.send_request("GET", "/v1/vms?state=queued")[1]["vms"]]
    assert f"wait for capacity: {', '.join(names)}." in preview


def test_undrain_names_the_affinity_group_of_a_returning_vm(start_model_api):
    api = start_model_api()
    host = get_vm(api, "vm-17")["host"]
    send_change(api, "POST", f"/v1/hosts/{host}/drain")
    send_change(api, "POST", "/v1/vms", {"name": "partner", "memory_mib": 1, "vcpus": 1,
                                         "initial_hosts": [get_vm(api, "vm-17")["host"]]})
    send_change(api, "PUT", "/v1/rules/pair", {"kind": "affinity", "vms": ["vm-17", "partner"]})
    with open_dashboard(api.address, api.admin_token) as page:
        page.click_button("#racks", host)
        page.click_button("#dialog", "Undrain")
        page.wait_for_text("#dialog", "partner")
