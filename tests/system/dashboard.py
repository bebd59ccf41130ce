"""Drives the built-in web page in headless Chromium."""

import os
import shutil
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

    def enter_text(self, selector, text):
        self.wait_until(lambda: self.find_element(selector).clear() is None, selector)
        self.find_element(selector).send_keys(text)

    def select_option(self, selector, text):
        self.wait_until(lambda: self.find_element(selector).is_displayed() and Select(
            self.find_element(selector)).select_by_visible_text(text) is None, f"option {text}")


@contextmanager
def open_dashboard(address, token=""):
    """Yields a Dashboard. Fails afterwards if a script threw or the page violated its policy."""
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True
    for argument in CHROMIUM_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        driver.get(f"https://{address}/#token={token}")
        yield Dashboard(driver)
        assert [entry for entry in driver.get_log("browser")
                if entry["level"] == "SEVERE" and entry["source"] != "network"] == []
