"""Runs the console, and a browser on it."""

import contextlib
import subprocess

from rig import PROGRAM
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException, WebDriverException
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import WebDriverWait

# What the driver says, in place of a stale element, when the page is replaced in the middle of a command.
RELOADING = ("does not belong to the document", "aborted by navigation", "document unloaded")


@contextlib.contextmanager
def console(directory, *options, program=PROGRAM):
    """Gives the address that it prints."""
    command = [program, "console", "--dir", directory, "--port", "0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.terminate()


class Page:
    def __init__(self, browser):
        self.browser = browser

    def until(self, condition):
        def unless_reloading(browser):
            try:
                return condition(browser)
            except WebDriverException as error:
                if not any(sign in (error.msg or "") for sign in RELOADING):
                    raise

        patient = WebDriverWait(self.browser, 30, 0.1, [StaleElementReferenceException])
        return patient.until(unless_reloading)

    def find(self, selector):
        return self.until(lambda browser: browser.find_element(By.CSS_SELECTOR, selector))

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((each) => each.innerText)"
        return self.browser.execute_script(script, selector)

    def shows(self, element, text):
        return self.until(lambda browser: text in browser.find_element(By.ID, element).text)

    def click(self, text):
        path = f"//*[self::button or self::a][not(@disabled)][contains(., '{text}')]"
        self.until(lambda browser: browser.find_element(By.XPATH, path).click() or True)

    def press(self, *keys):
        ActionChains(self.browser).send_keys(*keys).perform()


@contextlib.contextmanager
def open_page(address, size="1500,1000", downloads=None):
    """No script may fail while it is open."""
    options = webdriver.ChromeOptions()
    for argument in ("--headless=new", "--no-sandbox", "--disable-dev-shm-usage", f"--window-size={size}"):
        options.add_argument(argument)
    options.accept_insecure_certs = True  # A test's own proxy signs its own certificate.
    if downloads:
        options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
        browser.get(address)
        yield Page(browser)
        failures = [entry for entry in browser.get_log("browser") if entry["source"] != "network"]
        assert failures == [], failures
