"""Drives the built-in web page in headless Chromium."""

import os
import shutil
import subprocess
import tempfile
from contextlib import contextmanager

from selenium import webdriver
from selenium.common.exceptions import (
    ElementClickInterceptedException, ElementNotInteractableException, NoSuchElementException,
    StaleElementReferenceException)
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

CHROMIUM_ARGUMENTS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage",
    "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
    "--window-size=1500,1100"]


class Dashboard:
    """Each method retries until the page, which refreshes itself, has the element."""

    def __init__(self, driver):
        self.driver = driver

    def wait_until(self, condition, description=""):
        wait = WebDriverWait(self.driver, 60, 0.05, [
            ElementClickInterceptedException, ElementNotInteractableException,
            NoSuchElementException, StaleElementReferenceException])
        return wait.until(lambda _: condition(), description)

    def find_element(self, selector):
        return self.wait_until(lambda: self.driver.find_element(By.CSS_SELECTOR, selector),
                               selector)

    def wait_for_text(self, selector, text):
        self.wait_until(lambda: text in self.find_element(selector).text, f"{text!r} in {selector}")

    def wait_for_count(self, selector, count):
        self.wait_until(lambda: len(self.driver.find_elements(By.CSS_SELECTOR, selector)) == count,
                        f"{count} of {selector}")

    def click_button(self, container_selector, label):
        path = f".//button[not(@disabled) and (.='{label}' or @name='{label}')]"
        self.wait_until(lambda: self.find_element(container_selector)
                        .find_element(By.XPATH, path).click() is None, f"button {label}")

    def confirm_action(self, container_selector, label):
        self.click_button(container_selector, label)
        self.click_button("#dialog", label)

    def enter_text(self, selector, text):
        self.wait_until(lambda: self.find_element(selector).clear() is None, selector)
        self.find_element(selector).send_keys(text)

    def select_option(self, selector, text):
        self.wait_until(lambda: self.find_element(selector).is_displayed() and Select(
            self.find_element(selector)).select_by_visible_text(text) is None, f"option {text}")


@contextmanager
def open_browser(url, home_directory=None):
    """Yields a Dashboard. Fails afterwards if a script threw or the page violated its policy.

    The browser verifies certificates only if `home_directory` is set, by the NSS database there.
    """
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = home_directory is None
    environment = {**os.environ, "HOME": home_directory} if home_directory else None
    for argument in CHROMIUM_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    service = Service(shutil.which("chromedriver"), env=environment)
    with webdriver.Chrome(service=service, options=options) as driver:
        driver.get(url)
        yield Dashboard(driver)
        # A host that is not ready answers a probe without the CORS header.
        errors = [entry for entry in driver.get_log("browser")
                  if entry["level"] == "SEVERE" and entry["source"] != "network"
                  and not ("/readyz" in entry["message"] and "CORS" in entry["message"])]
        assert errors == [], errors


def open_dashboard(address, token="", home_directory=None):
    return open_browser(f"https://{address}/#token={token}", home_directory)


@contextmanager
def open_lab_dashboard(lab, host, token_file_name="admin.token"):
    """Opens the page of `host` in a browser that has imported ca.pem."""
    cluster_directory = lab.cluster.cluster_directory
    token = (cluster_directory / token_file_name).read_text().strip()
    with tempfile.TemporaryDirectory() as home_directory:
        database = f"{home_directory}/.pki/nssdb"
        os.makedirs(database)
        for arguments in (["-N", "--empty-password"],
                          ["-A", "-n", "qfence", "-t", "C,,", "-i", cluster_directory / "ca.pem"]):
            subprocess.run(["certutil", "-d", f"sql:{database}", *arguments], check=True)
        with open_dashboard(lab.hosts[host].api_address, token, home_directory) as page:
            yield page
