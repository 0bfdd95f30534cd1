"""The status page in Chromium, against a running cluster. CHROMIUM_BINARY names a browser that is not on PATH."""

import json
import os
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from conftest import Cluster, get_binary_path, run_cluster
from playwright.sync_api import Browser, BrowserType, Error, Locator, Page, Route, expect, sync_playwright

TIMEOUT_S = 30
MEMO_PROGRAM = "MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr"
MEMO_ACTION = {
    "kind": "instructions",
    "instructions": [{"program_id": MEMO_PROGRAM, "accounts": [], "data": "aGVsbG8="}],
}
MARKUP_ID = '<img src=x onerror="document.title=1">/../a?b#c&%41 é'

expect.set_options(timeout=TIMEOUT_S * 1000)


def find_program(name: str) -> str:
    path = shutil.which(name)
    if path is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not on PATH")
    return path


def launch_browser(browser_type: BrowserType, environment: dict[str, str]) -> Browser:
    path = find_program(os.environ.get("CHROMIUM_BINARY", "chromium"))
    arguments = ["--disable-quic", "--no-proxy-server"]
    return browser_type.launch(executable_path=path, args=arguments, env={**os.environ, **environment})


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield launch_browser(playwright.chromium, {})


@pytest.fixture
def page(browser: Browser, cluster: Cluster) -> Iterator[Page]:
    """The first executor's page. Afterwards it checks for script errors, policy violations and foreign requests."""
    origin = cluster.description["executors"][0]["http_url"]
    page, errors, urls = browser.new_page(), [], []
    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("console", lambda message: errors.append(message.text))
    page.on("request", lambda request: urls.append(request.url))
    page.goto(origin)
    yield page
    page.close()
    assert [error for error in errors if not error.startswith("Failed to load resource")] == []
    assert [url for url in urls if not url.startswith(f"{origin}/") or cluster.description["api_token"] in url] == []


def run_quorate(cluster: Cluster, subcommand: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    data_directory = next(
        directory
        for directory in Path(cluster.description["client_config"]).parents
        if (directory / "cluster.json").exists()
    )
    command = [str(get_binary_path()), subcommand, "--data-dir", str(data_directory), *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    # `submit` exits with 3 after a refusal, and with 6 after a failed transaction.
    assert result.returncode in (0, 3, 6), result.stderr
    return result


def submit_example(cluster: Cluster, intent_id: str, *options: str) -> Any:
    arguments = ["--json", "--example", "liquidation", "--window-ms", "1500", *options, intent_id]
    return json.loads(run_quorate(cluster, "submit", *arguments).stdout)


def is_listening(url: str) -> bool:
    address = urlsplit(url)
    with socket.socket() as connection:
        return connection.connect_ex((address.hostname, address.port)) == 0


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Token with the read scope").fill(token)
    page.get_by_role("button", name="Sign in").click()


def look_up_intent(page: Page, intent_id: str) -> Locator:
    page.get_by_label("Intent id").fill(intent_id)
    page.get_by_role("button", name="Look up").click()
    return page.locator("#explanation")


def find_figure(page: Page, label: str) -> Locator:
    return page.locator("#figures .panel", has_text=label).locator("dd")


def repeat_until(action: Callable[[str], Any], condition: Callable[[], bool]) -> None:
    """Calls `action` with a new intent id until `condition` holds."""
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_S} s"
        action(f"intent-{time.time_ns()}")


def test_page_shows_nothing_without_a_valid_token(page: Page, cluster: Cluster) -> None:
    for token, expected_error in [("qrt_wrong", "unauthenticated"), ("tökén", "printable ASCII")]:
        sign_in(page, token)
        expect(page.get_by_role("alert")).to_contain_text(expected_error)
        assert "us-east" not in page.content()
    sign_in(page, f" {cluster.description['api_token']} ")
    expect(page.get_by_role("status")).to_have_text("Serving")
    assert cluster.description["api_token"] not in page.content()
    assert page.evaluate("localStorage.length + sessionStorage.length + document.cookie.length") == 0
    expect(page).to_have_title("Serving · us-east-1 · quorate")
    expect(page.locator("#scope")).to_have_text("A new intent that is sent to us-east-1 would land.")
    expect(page.locator("#rejections")).to_contain_text("unauthenticated")
    page.get_by_role("button", name="Sign out").click()
    expect(page).to_have_title("quorate")
    expect(page.locator("#dashboard")).to_be_hidden()


def test_page_shows_regions_rate_latency_and_refusals(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    expect(page.locator("#regions h2")).to_have_text(["us-east", "eu-central", "ap-northeast"])
    expect(page.locator("#regions .ok")).to_have_text(["active"] * 5)
    expect(find_figure(page, "Quorum margin")).to_have_text("2")

    # The latency covers only requests that this executor received.
    repeat_until(
        lambda intent_id: cluster.submit_intent({"intent_id": intent_id, "action": MEMO_ACTION}),
        lambda: (
            find_figure(page, "submitted/s").inner_text()[0] in "123456789"
            and find_figure(page, "Answer p99").inner_text().startswith("≤")
        ),
    )
    expect(page.locator("#latency-chart path.secondary")).to_have_attribute("d", re.compile(r"^M[\d.]+ [\d.]+"))
    page.get_by_label("Window, ms").fill("1500")
    expect(page.locator("#latency-chart")).to_contain_text("window 1,500 ms")

    assert submit_example(cluster, "old-pin", "--pinned-slot", "200")["reason"] == "stale_pin"
    expect(page.locator("#refusals tr", has_text="stale_pin").locator("td")).to_have_text(["stale_pin", "1", "1"])
    expect(look_up_intent(page, "old-pin")).to_contain_text(
        re.compile(r"refused.*stale_pin: The pinned slot.*First seen\d{4}-\d\d-\d\d")
    )


def test_page_shows_the_limits_and_the_use_of_a_cap(page: Page, cluster: Cluster) -> None:
    cap = {
        "name": "limits.max_fee_lamports_per_period",
        "maximum": 900,
        "spent": 600,
        "reserved": 50,
        "period_end_s": 60,
    }

    def add_cap(route: Route) -> None:
        route.fulfill(json={**route.fetch().json(), "caps": [cap]})

    sign_in(page, cluster.description["api_token"])
    expect(page.locator("#limits")).to_contain_text("No cap per period is configured.")
    expect(page.locator("#limits tr", has_text="limits.max_fee_lamports")).to_contain_text("1,000,000")
    page.route("**/v1/status", add_cap)
    expect(page.locator("#limits tr", has_text="_per_period").locator("td")).to_have_text(
        [str(cap["name"]), "600", "50", "900"]
    )
    page.unroute_all(behavior="wait")


def test_last_minute_includes_the_time_before_sign_in(page: Page, cluster: Cluster) -> None:
    intent = {"intent_id": "late", "action": MEMO_ACTION, "triggered_at_ms": int(time.time() - 30) * 1000}
    assert cluster.submit_intent(intent)["status"] == "refused"
    time.sleep(2)
    sign_in(page, cluster.description["api_token"])
    row = page.locator("#refusals tr", has_text="window_passed")
    expect(row.locator("td")).to_have_text(["window_passed", "1", "1"])


def test_render_keeps_selection_and_scroll_position_on_a_phone(page: Page, cluster: Cluster) -> None:
    page.set_viewport_size({"width": 320, "height": 640})
    sign_in(page, cluster.description["api_token"])
    panel = page.locator("#regions .panel").last
    panel.get_by_text("ap-northeast-1").select_text()
    scroll_left = panel.evaluate("panel => { panel.scrollLeft = 20; return panel.scrollLeft }")
    slot = find_figure(page, "Ledger slot")
    expect(slot).not_to_have_text(slot.inner_text())
    assert page.evaluate("getSelection().toString()") == "ap-northeast-1"
    assert panel.evaluate("panel => panel.scrollLeft") == scroll_left > 0
    assert page.evaluate("document.documentElement.scrollWidth") == 320
    assert page.locator("#rate-chart text").first.evaluate("label => label.getBoundingClientRect().height") >= 12


def test_look_up_shows_its_progress_and_follows_the_intent(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    expect(page.locator("#dashboard")).to_be_visible()
    run_quorate(cluster, "fault", "pause", "us-east-1")
    explanation = look_up_intent(page, "fired-later")
    expect(explanation).to_have_text("Looking up…")
    run_quorate(cluster, "heal")
    expect(explanation).to_contain_text("no record")
    expect(explanation).to_contain_text(submit_example(cluster, "fired-later")["signature"])


def test_look_up_continues_after_an_error(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    page.route("**/v1/explanations/*", lambda route: route.abort(), times=1)
    explanation = look_up_intent(page, "after-an-error")
    expect(explanation.locator(".error")).to_be_visible()
    expect(explanation).to_contain_text(submit_example(cluster, "after-an-error")["signature"])


def test_catch_up_after_a_pause_is_no_peak_of_the_rate(page: Page) -> None:
    totals = [(0, 0), (1, 100), (11, 100), (12, 1200), (13, 1300), (14, 1400), (15, 1500)]
    counts = {"failed_count": 0, "refusal_counts": {}, "answer_counts": []}
    samples = [{"time_ms": time_s * 1000, "submitted_count": count, **counts} for time_s, count in totals]
    script = "async samples => (await import('/assets/samples.js')).measureIntervals(samples, [])"
    assert [interval["submittedPerS"] for interval in page.evaluate(script, samples)] == [100] * 3


def test_time_without_a_quorum_and_its_catch_up_are_a_gap_of_the_rate(page: Page) -> None:
    totals = [0, 10, 10, 10, 10, 126, 130, 140, 150]
    counts = {"failed_count": 0, "submitted_count": 0, "answer_counts": []}
    samples = [
        {"time_ms": index * 1000, "is_current": index not in (2, 3, 4), "refusal_counts": {"a": total}, **counts}
        for index, total in enumerate(totals)
    ]
    script = "async samples => (await import('/assets/samples.js')).measureIntervals(samples, [])"
    assert [interval.get("refusedPerS") for interval in page.evaluate(script, samples)] == [10, *[None] * 6, 10]


def test_partitioned_executor_shows_no_rate_of_the_cluster(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    expect(find_figure(page, "refused/s")).to_have_text("0")
    run_quorate(cluster, "fault", "partition", "us-east-1")
    expect(find_figure(page, "refused/s")).to_have_text("\N{EN DASH}")
    expect(page.locator("#scope")).to_contain_text("It does not reach 4 of the 5 executors. Nothing can land if those")
    run_quorate(cluster, "heal")
    expect(find_figure(page, "refused/s")).to_have_text("0")


def test_page_shows_a_removed_member_until_it_has_joined(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    cell = page.locator("#regions tr", has_text="ap-northeast-1").locator("td").nth(2)
    expect(cell).to_have_text("yes")
    run_quorate(cluster, "fault", "partition", "ap-northeast-1")
    # A refusal needs every member.
    assert submit_example(cluster, "removes-a-member", "--pinned-slot", "200")["status"] == "refused"
    expect(cell).to_have_text("no")
    expect(find_figure(page, "Members in epoch")).to_have_text("4 of 5")
    run_quorate(cluster, "heal")
    expect(cell).to_have_text("yes")


def test_delayed_executor_names_itself_and_its_verdict_agrees_with_what_lands(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    run_quorate(cluster, "fault", "delay", "us-east-1", "--delay-ms=200")
    expect(page.get_by_label("Problems")).to_contain_text("overloaded on us-east-1. ")
    expect(page.locator("#regions .ok")).to_have_text(["active"] * 4)
    expect(page.locator("#scope")).to_contain_text("would land.")
    answer = cluster.submit_intent({"intent_id": "delayed", "action": MEMO_ACTION})
    assert answer["status"] == "submitted"
    run_quorate(cluster, "heal")
    run_quorate(cluster, "fault", "delay", "us-east-1", "--delay-ms=400")
    expect(page.locator("#scope")).to_contain_text("would not land. The other executors have a quorum without it.")
    run_quorate(cluster, "heal")
    expect(page.get_by_role("status")).to_have_text("Serving")


def test_remote_executor_names_the_divergent_one_and_its_field(browser: Browser, cluster: Cluster) -> None:
    with browser.new_page() as page:
        page.goto(cluster.description["executors"][4]["http_url"])
        sign_in(page, cluster.description["api_token"])
        run_quorate(cluster, "fault", "corrupt_input", "eu-central-1")
        problems = page.get_by_label("Problems")
        repeat_until(lambda intent_id: submit_example(cluster, intent_id), lambda: "divergent" in problems.inner_text())
        expect(page.locator("#divergence tr", has_text="eu-central-1")).to_contain_text("prices")
        run_quorate(cluster, "heal")
        expect(page.get_by_role("status")).to_have_text("Serving")


def test_look_up_points_out_a_space_around_the_id(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    expect(look_up_intent(page, "pasted ")).to_contain_text(re.compile(r'"pasted ": .*did you mean "pasted"\?'))


@pytest.mark.parametrize("rate", [1, 2])
def test_token_with_a_low_rate_gets_the_cause_and_then_the_status(page: Page, cluster: Cluster, rate: int) -> None:
    run_quorate(cluster, "token", "add", f"slow-{rate}", "--scopes=read", f"--max-requests-per-s={rate}")
    run_quorate(cluster, "apply", "--timeout-s=60")
    sign_in(page, (Path(cluster.description["client_config"]).parents[1] / f"slow-{rate}/token").read_text())
    expect(page.get_by_role("alert")).to_contain_text("The token has used up its rate")
    assert page.get_by_role("status").inner_text() != "No answer"
    expect(page.get_by_role("alert")).to_be_hidden()
    expect(page.get_by_role("status")).to_contain_text("Serving")


def test_divergent_executor_shows_its_own_differing_field(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    run_quorate(cluster, "fault", "corrupt_input", "us-east-1")
    own_row = page.locator("#divergence tr", has_text="us-east-1")
    repeat_until(lambda intent_id: submit_example(cluster, intent_id), own_row.is_visible)
    expect(own_row).to_contain_text("price")
    run_quorate(cluster, "heal")
    expect(page.get_by_role("status")).to_have_text("Serving")


def test_paused_executor_is_shown_with_its_age_and_keeps_its_charts(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    expect(page.get_by_role("status")).to_contain_text("Serving")
    run_quorate(cluster, "fault", "pause", "us-east-1")
    # The request's own timeout is 5 s.
    expect(page.get_by_role("status")).to_have_text("No answer", timeout=4000)
    expect(page.locator("#regions tr", has_text="us-east-1")).to_contain_text(re.compile(r"no answer for \d+ s"))
    expect(page.get_by_role("alert")).to_contain_text("The executor has not answered within 5 s")
    run_quorate(cluster, "heal")
    expect(page.get_by_role("status")).to_contain_text("Serving")
    assert (page.locator("#rate-chart path.primary").get_attribute("d") or "").count("L") >= 2


def test_page_is_not_serving_without_the_ledger(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    run_quorate(cluster, "fault", "ledger_partition", "us-east", "eu-central", "ap-northeast")
    expect(page.get_by_role("status")).to_have_text("Not serving")
    expect(page.get_by_label("Problems")).to_contain_text("ledger_unreachable on us-east-1, us-east-2")
    run_quorate(cluster, "heal")
    expect(page.get_by_role("status")).to_have_text("Serving")


def test_look_up_keeps_markup_as_text(page: Page, cluster: Cluster) -> None:
    answer = submit_example(cluster, MARKUP_ID)
    sign_in(page, cluster.description["api_token"])
    explanation = look_up_intent(page, MARKUP_ID)
    expect(explanation.locator("p")).to_have_text(f"{MARKUP_ID}: submitted")
    expect(explanation).to_contain_text(answer["signature"])
    expect(explanation).to_contain_text("request_received")
    assert page.locator("img").count() == 0

    expect(look_up_intent(page, "@<img src=x>")).to_contain_text("invalid_intent_id")
    assert page.locator("img").count() == 0
    expect(look_up_intent(page, "never-fired")).to_contain_text("no record")
    expect(look_up_intent(page, "..")).to_contain_text("quorate explain")


def test_page_reports_divergence_failures_and_the_emergency_stop(page: Page, cluster: Cluster) -> None:
    sign_in(page, cluster.description["api_token"])
    verdict = page.get_by_role("status")
    run_quorate(cluster, "fault", "corrupt_input", "us-east-2")
    divergent_row = page.locator("#divergence tr", has_text="us-east-2")
    repeat_until(lambda intent_id: submit_example(cluster, intent_id), divergent_row.is_visible)
    expect(divergent_row).to_contain_text(re.compile(r"price.* s ago"))
    expect(page.get_by_label("Problems")).to_contain_text("divergent on us-east-2")
    run_quorate(cluster, "heal")

    run_quorate(cluster, "stop")
    expect(verdict).to_have_text("Not serving")
    expect(page.locator("#regions .error")).to_have_text(["stopped"] * 5)
    expect(page.get_by_label("Problems")).to_contain_text("The emergency stop is applied.")
    expect(page.locator("#scope")).to_contain_text("Nothing can land, because a majority is stopped.")
    run_quorate(cluster, "resume")

    run_quorate(cluster, "fault", "kill", "ap-northeast-1")
    expect(page.locator("#regions tr", has_text="ap-northeast-1")).to_contain_text("unreachable")
    expect(verdict).to_have_text("Serving, degraded")
    page.set_viewport_size({"width": 320, "height": 640})
    assert page.locator("header").evaluate("header => header.offsetHeight") < 80

    run_quorate(cluster, "fault", "kill", "us-east-1")
    expect(verdict).to_have_text("No answer")
    expect(look_up_intent(page, "any")).to_contain_text("The browser cannot connect to the executor")
    run_quorate(cluster, "heal")
    expect(verdict).to_have_text("Serving")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_page_works_over_tls_for_a_browser_that_trusts_the_authority(
    browser: Browser, cluster: Cluster, tmp_path: Path
) -> None:
    (database := tmp_path / ".pki/nssdb").mkdir(parents=True)
    ca_path = Path(cluster.description["client_config"]).with_name("ca.pem")
    certutil = [find_program("certutil"), "-d", f"sql:{database}"]
    subprocess.run([*certutil, "-N", "--empty-password"], check=True)
    subprocess.run([*certutil, "-A", "-n", "quorate", "-t", "C,,", "-i", str(ca_path)], check=True)
    trusting_browser = launch_browser(browser.browser_type, {"HOME": str(tmp_path)})
    # `quorate dev` serves plain HTTP, so one executor restarts with its own certificate on the API.
    executor = cluster.description["executors"][1]
    config_path = Path(f"{executor['config']}.tls")
    api_tls = '[api_tls]\ncertificate_file = "certificate.pem"\nkey_file = "certificate-key.pem"\n'
    config_path.write_text(Path(executor["config"]).read_text() + api_tls)
    run_quorate(cluster, "fault", "kill", executor["name"])
    arguments = [get_binary_path(), "executor", "--no-pinning", "--config", config_path]
    with subprocess.Popen(arguments) as process, trusting_browser, trusting_browser.new_page() as page:
        try:
            repeat_until(lambda _: time.sleep(0.1), lambda: is_listening(executor["http_url"]))
            url = executor["http_url"].replace("http:", "https:")
            with browser.new_page() as other_page, pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"):
                other_page.goto(url)
            page.goto(url)
            sign_in(page, cluster.description["api_token"])
            expect(page.get_by_role("status")).to_have_text("Serving")
            assert page.evaluate("performance.getEntriesByType('navigation')[0].nextHopProtocol") == "h2"
        finally:
            process.terminate()
    run_quorate(cluster, "heal")


def test_page_shows_a_failed_transaction_as_an_error(browser: Browser, failing_cluster: Cluster) -> None:
    answer = submit_example(failing_cluster, "failing")
    with browser.new_page() as page:
        page.goto(failing_cluster.description["executors"][0]["http_url"])
        sign_in(page, failing_cluster.description["api_token"])
        explanation = look_up_intent(page, "failing")
        expect(explanation.locator("strong.error")).to_have_text("landed and failed")
        expect(explanation).to_contain_text(answer["execution_error"])
        expect(page.locator("#ledger tr", has_text="Landed and failed").locator("td").last).to_have_text("1")


def test_page_shows_the_verdict_of_every_group(browser: Browser, tmp_path: Path) -> None:
    with run_cluster(get_binary_path(), tmp_path, "--group-count=2") as cluster, browser.new_page() as page:
        page.goto(cluster.description["executors"][0]["http_url"])
        sign_in(page, cluster.description["api_token"])
        rows = page.locator("#groups tr")
        expect(rows).to_contain_text(["Group", re.compile("^g0Serving"), re.compile("^g1Serving.*g1-")])
        expect(page.locator("#scope")).to_contain_text("A new intent of group g0")
        run_quorate(cluster, "fault", "kill", "g1")
        expect(rows).to_contain_text(["Group", re.compile("^g0Serving"), re.compile("^g1No answer")])
