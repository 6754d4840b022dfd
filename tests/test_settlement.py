"""The settlement view, in a headless browser, on the week that the demo ends with."""

import csv
import json
import re
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing, contextmanager
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from zoneinfo import ZoneInfo

import pytest
import requests
from conftest import LAN_HOST
from known_issues import demand, known_issue
from lxml import etree
from playwright.sync_api import expect
from programs import GRIDSUM, PATIENCE_S, attempt, demo, started
from samples import ESPI_SCHEMA, needs_samples
from test_page_states import expect_stale_in_sight

OVERVIEW = "v1/periods/2025-10-20"


@dataclass
class Week:
    url: str
    folder: Path

    def gridsum(self, arguments):
        return attempt(GRIDSUM, *arguments.split(), cwd=self.folder)

    def meter(self, event):
        return re.search(rf"^(\d+),\w+,{event},", (self.folder / "homes.csv").read_text(), re.M)[1]

    def invoices(self, meter):
        printed = self.gridsum(f"office invoices --tariff tariff.toml --json --meter {meter} --every-household").stdout
        return [json.loads(line) for line in printed.splitlines()]

    @contextmanager
    def view(self, arguments):
        command = [GRIDSUM, *f"office view --listen 127.0.0.1:0 {arguments}".split()]
        with started(*command, cwd=self.folder, stdout=subprocess.PIPE) as view:
            yield view.stdout.readline().split()[-1], view


@pytest.fixture(scope="module")
def week(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bills")
    log = folder / "demo.log"
    with demo(log, r"Settlement view: (\S+)\s", "--meters", "200", seconds=2 * PATIENCE_S, TMPDIR=str(folder)) as url:
        yield Week(url, next(folder.glob("gridsum-week-*")))
    assert list(folder.iterdir()) == [log]


def get(link, path, **headers):
    """Asks with the token of the link that the view printed, if that has one."""
    base, _, token = link.partition("#token=")
    headers |= {"authorization": f"Bearer {token}"} if token else {}
    return requests.get(base + path, headers=headers, timeout=PATIENCE_S)


def find(page, meter):
    page.get_by_role("searchbox", name="Meter").fill(meter)
    page.keyboard.press("Enter")


def downloaded(page, button):
    with page.expect_download() as download:
        page.get_by_role("button", name=button).click()
    return download.value.path().read_text()


def test_progress_and_a_district_that_does_not_close_are_seen_first(page, week):
    page.goto(week.url)
    expect(page.get_by_label("Signed totals")).to_contain_text("169 of 169")
    expect(page.get_by_label("Statements", exact=True)).to_contain_text("103 of 104")
    expect(page.get_by_label("Districts that close")).to_contain_text("Hill does not")
    expect(page.locator(".whole .tag")).to_have_text(["Too little stated", "Closes"])
    for balance in map(json.loads, week.gridsum("office reconcile --json").stdout.splitlines()):
        rows = page.locator(f"[data-district={balance['district']}] tr")
        cells = rows.filter(has_text=balance["band"] or balance["district"]).locator("td").all_inner_texts()
        for cell, field in zip(cells[1:], ["stated", "estimated", "counted", "missed", "gap"], strict=False):
            shown = int(re.sub(r"[^-\d]", "", cell.replace("\N{MINUS SIGN}", "-")))
            assert abs(shown * 1000 - balance[f"{field}_wh"]) <= 500, (cells, balance)
    page.get_by_placeholder("Find a district").fill("harb")
    expect(page.locator(".whole .tag")).to_have_text(["Closes"])
    expect(page.get_by_role("alert")).to_have_count(0)


def test_on_a_phone_each_gap_and_verdict_is_in_view(page, week):
    page.set_viewport_size({"width": 360, "height": 740})
    page.goto(week.url)
    table = page.locator(".reconciliation")
    table.locator(".gap").last.wait_for()
    edge = table.locator(".scroll").evaluate("it => it.getBoundingClientRect().right")
    for cell in table.locator(".gap, .tag").all():
        assert cell.evaluate("it => it.getBoundingClientRect().right") <= edge + 1 <= 360


def test_the_green_button_export_has_the_figures_of_the_csv(week):
    feed = etree.fromstring(week.gridsum("office export --green-button").stdout.encode())
    entries = feed.findall("{*}entry")
    assert len({entry.findtext("{*}id") for entry in entries}) == len(entries)

    def links(entry, *kinds):
        return {link.get("href") for link in entry.findall("{*}link") if link.get("rel") in kinds}

    def related(entry, kind):
        targets = links(entry, "related")
        return [it for it in entries if it.find(f"*/{{*}}{kind}") is not None and targets & links(it, "self", "up")]

    found, billed = {}, {}
    for point in (it for it in entries if it.find("*/{*}UsagePoint") is not None):
        for reading in related(point, "MeterReading"):
            ((kind,), (block,)) = related(reading, "ReadingType"), related(reading, "IntervalBlock")
            flow = {"1": "import", "19": "export"}[kind.findtext(".//{*}flowDirection")]
            assert (kind.findtext(".//{*}uom"), kind.findtext(".//{*}powerOfTenMultiplier")) == ("72", "3")
            start = datetime.fromtimestamp(int(block.findtext(".//{*}start")), ZoneInfo("Europe/Zurich"))
            key = point.findtext("{*}title"), f"{start:%F %R}", flow, kind.findtext("{*}title").split(" ", 1)[1]
            found[key] = int(block.findtext(".//{*}value")), block.findtext(".//{*}quality") != "0"
    for row in csv.DictReader(week.gridsum("office export").stdout.splitlines()):
        key = row["meter"], f"{row['first_day']} 00:00", row["kind"].split()[-1], row["bands"]
        billed[key] = billed.get(key, [0])[0] + int(row["kwh"]), row["estimated"] == "true"
    assert found == billed and len(found) > 200


@needs_samples
def test_the_green_button_export_is_valid_espi(week):
    schema = etree.XMLSchema(etree.parse(ESPI_SCHEMA))
    resources = etree.fromstring(week.gridsum("office export --green-button").stdout.encode()).findall("*/{*}content/*")
    assert len(resources) > 500
    for resource in resources:
        schema.assertValid(resource)


def test_a_bill_is_the_commands_and_only_estimates_are_marked(page, week):
    page.goto(week.url)
    for event, tags in [("dead", ["Estimate"]), ("move", ["Estimate"] * 2), ("solar", ["Signed by the meter"])]:
        find(page, meter := week.meter(event))
        expect(page.locator(".bill").first).to_contain_text(f"Meter {meter}")
        expect(page.locator(".bill .tag")).to_have_text(tags)
        totals = [f"{it['total']} CHF".replace("-", "\N{MINUS SIGN}") for it in week.invoices(meter)]
        expect(page.locator(".bill .figure")).to_have_text(totals)
    expect(page.locator(".bill")).to_contain_text("Export")
    assert [json.loads(downloaded(page, "Save as JSON"))] == week.invoices(meter)

    page.locator(".invoices").get_by_role("button", name=week.meter("dead")).click()
    expect(page.locator(".bill")).to_contain_text("No statement has come")
    for stranger, answer in [("7", "meter 7 was not enrolled"), ("<b>/", "<b>/")]:
        find(page, stranger)
        expect(page.locator(".bills")).to_contain_text(answer)


def test_a_meter_is_found_within_three_tabs_and_kept_in_the_address(page, week):
    page.goto(week.url)
    expect(page.locator(".bill")).to_be_visible()
    for _ in range(3):
        if not page.evaluate("document.activeElement.name === 'meter'"):
            page.keyboard.press("Tab")
    expect(page.get_by_role("searchbox", name="Meter")).to_be_focused()
    find(page, meter := week.meter("solar"))
    expect(page).to_have_url(re.compile(f"#period=2025-10-20&meter={meter}$"))
    page.reload()
    find(page, other := week.meter("dead"))
    expect(page).to_have_url(re.compile(f"meter={other}$"))
    page.go_back()
    expect(page.locator(".bill")).to_contain_text(f"Meter {meter}")
    page.evaluate(f"location.hash = 'period=2025-10-21&meter={meter}'")
    expect(page.locator("main")).to_have_text(re.compile("^No period begins on 2025-10-21"))


@known_issue("pages-small-faults")
def test_the_chosen_list_of_invoices_outlasts_a_reload(page, week):
    page.goto(week.url)
    stated = page.get_by_role("button", name="From statements")
    stated.click()
    expect(stated).to_have_attribute("aria-pressed", "true")
    page.wait_for_timeout(1000)
    page.reload()
    expect(page.locator(".invoices tbody tr").first).to_be_visible()
    demand(stated.get_attribute("aria-pressed") == "true", "the list of estimates is shown again")


def test_invoices_are_filtered_by_district(page, week):
    page.goto(week.url)
    bills = list(map(json.loads, week.gridsum("office invoices --tariff tariff.toml --json").stdout.splitlines()))
    for district in ("Harbour", "Hill"):
        page.get_by_label("District of the invoices").select_option(district)
        meters = [str(it["meter"]) for it in bills if it["district"] == district and not it["estimated"]]
        page.get_by_role("button", name=f"From statements · {len(meters)}").click()
        expect(page.locator(".invoices tbody th")).to_have_text(meters)


def test_with_the_office_down_a_search_and_a_download_say_so_and_old_figures_are_marked(page, week):
    with week.view("--tariff tariff.toml") as (url, view):
        page.goto(url)
        expect(page.locator(".bill")).to_be_visible()
        view.kill()
        for card in (".bills", ".reconciliation"):
            expect(page.locator(card)).to_contain_text("may be out of date")
        find(page, meter := week.meter("dead"))
        expect(page.locator(".bills")).to_contain_text(f"Could not fetch the bill of meter {meter}")
        expect(page.locator(".bill")).to_have_count(0)
        page.get_by_role("button", name="invoices.csv").click()
        expect(page.locator(".downloads")).to_contain_text("The download failed: the office does not answer")


def test_downloads_are_what_the_commands_print(page, week):
    page.goto(week.url)
    for name, command in [
        ("invoices.csv", "invoices --tariff tariff.toml"),
        ("invoices.jsonl", "invoices --tariff tariff.toml --json"),
        ("reconciliation.csv", "reconcile --csv"),
    ]:
        assert downloaded(page, name) == week.gridsum(f"office {command}").stdout != ""


def test_a_bad_tariff_costs_only_the_invoices_and_a_dead_server_is_noticed(page, week):
    (week.folder / "draft.toml").write_text("currency = 'CHF'\nimport = { dusk = 1 }\nexport = {}")
    with week.view("--tariff draft.toml") as (url, view):
        page.goto(url)
        expect(page.get_by_role("alert")).to_contain_text('draft.toml, line 2: the calendar has no band "dusk"')
        expect(page.locator(".whole")).to_have_count(2)
        expect(page.get_by_role("button", name="invoices.csv")).to_be_disabled()
        shutil.copy(week.folder / "tariff.toml", week.folder / "draft.toml")
        expect(page.locator(".bill")).to_be_visible()
        view.kill()
        expect(page.get_by_role("alert")).to_contain_text("the office does not answer")


def test_a_meter_beyond_its_class_is_named_and_so_is_the_revenue_at_stake(page, week):
    meter = week.meter("solar")
    with closing(sqlite3.connect(week.folder / "office.sqlite")) as original:
        original.execute("VACUUM INTO ?", [str(week.folder / "copy.sqlite")])
    with closing(sqlite3.connect(week.folder / "copy.sqlite")) as copy, copy:
        copy.execute("UPDATE statements SET over_class = 1 WHERE meter = ?", [int(meter)])
    tariff = (week.folder / "tariff.toml").read_text().replace("[export]", "[export]\nnight = 0")
    (week.folder / "unpriced.toml").write_text(tariff)
    with week.view("--tariff unpriced.toml --database copy.sqlite") as (url, _):
        page.goto(url)
        expect(page.get_by_role("alert")).to_contain_text(f"Over class: meter {meter}")
        expect(page.locator(".whole .tag")).to_have_text(["Over class", "Too little stated"])
        expect(page.get_by_label("Billed on statements")).to_contain_text("at stake")
        find(page, meter)
        expect(page.locator(".bill")).to_contain_text("exceeds its class")
        expect(page.locator(".bill")).to_contain_text("The tariff has no price for that")


def test_without_the_links_token_no_other_user_machine_or_site_gets_a_bill(page, week):
    refused = week.gridsum("office view --tariff tariff.toml --listen 0.0.0.0:0")
    assert refused.returncode != 0 and "needs a --config with a token" in refused.stderr
    base = week.url.partition("#")[0]
    with week.view("--tariff tariff.toml") as (other, _):
        for link in (base, base + other[other.index("#") :]):
            for path in ["v1/periods", OVERVIEW, f"{OVERVIEW}/meters/1001", f"{OVERVIEW}/files/invoices.csv"]:
                assert get(link, path).status_code == 401
    # A name that its owner has pointed at this machine.
    assert page.goto(base.replace("127.0.0.1", LAN_HOST) + OVERVIEW).status == 401
    answer = get(week.url, OVERVIEW, origin="https://elsewhere.test")
    assert answer.ok and "access-control-allow-origin" not in answer.headers


def test_with_a_token_nothing_is_shown_without_it(page, week):
    (week.folder / "view.toml").write_text(week.gridsum("token clerk --out clerk.token").stdout)
    with week.view("--tariff tariff.toml --config view.toml") as (url, _):
        for path in ["v1/periods", OVERVIEW, f"{OVERVIEW}/meters/1001", f"{OVERVIEW}/files/invoices.csv"]:
            assert requests.get(url + path, timeout=PATIENCE_S).status_code == 401
        page.goto(url.replace("127.0.0.1", LAN_HOST))
        page.get_by_label("Token").fill("a guess")
        page.keyboard.press("Enter")
        expect(page.get_by_role("alert")).to_contain_text("not known")
        page.get_by_label("Token").fill((week.folder / "clerk.token").read_text())
        page.keyboard.press("Enter")
        expect(page.locator(".bill")).to_be_visible()
        assert downloaded(page, "invoices.csv") == week.gridsum("office invoices --tariff tariff.toml").stdout


def test_a_request_that_is_never_answered_is_given_up_and_made_again(page, week):
    tariff, hung = week.folder / "changing.toml", []
    shutil.copy(week.folder / "tariff.toml", tariff)
    with week.view("--tariff changing.toml") as (url, _):
        page.goto(url)
        expect(page.locator(".bill .figure")).to_contain_text("CHF")
        for path in (f"**/{OVERVIEW}", f"**/{OVERVIEW}/meters/*"):
            page.route(path, lambda route: hung.append(route), times=1)
        while len(hung) < 2:
            page.wait_for_timeout(100)
        tariff.write_text(tariff.read_text().replace("CHF", "EUR"))
        expect(page.get_by_role("alert")).to_contain_text("may be out of date", timeout=90_000)
        expect(page.locator(".bill .figure")).to_contain_text("EUR")
        expect(page.get_by_label("Billed on statements")).to_contain_text("EUR")
        expect(page.get_by_role("alert")).to_have_count(0)


def test_all_of_a_period_that_cannot_be_refreshed_is_marked_and_no_other_alarm_covers_that(page, week):
    (week.folder / "bad.toml").write_text("currency = 'CHF'\nimport = { dusk = 1 }\nexport = {}")
    with week.view("--tariff bad.toml") as (url, _):
        page.set_viewport_size({"width": 360, "height": 500})
        page.goto(url)
        expect(page.get_by_role("alert")).to_contain_text("The tariff cannot be used")
        page.route(f"**/{OVERVIEW}", lambda route: route.abort("connectionreset"))
        expect_stale_in_sight(page)


def alter(page, path, change):
    def answer(route):
        change(body := route.fetch().json())
        route.fulfill(json=body)

    page.route(f"**/{path}", answer)


def test_invoices_that_displays_bear_on_are_found_and_say_why(page, week, tmp_path):
    with closing(sqlite3.connect(week.folder / "office.sqlite")) as original:
        original.execute("VACUUM INTO ?", [str(tmp_path / "office.sqlite")])
    for name in ("office.journal", "tariff.toml"):
        shutil.copy(week.folder / name, tmp_path)
    copy, moved, slip = Week("", tmp_path), week.meter("solar"), week.meter("cheat")
    (tmp_path / "moves.csv").write_text(f"meter,day\n{moved},2025-10-26\n")
    header = "meter,opened,opening_import,opening_export,closed,closing_import,closing_export"
    rows = f"{moved},2025-10-20,0,0,2025-10-26,1,0\n{slip},2025-10-20,0,0,2025-10-27,9000,0"
    (tmp_path / "displays.csv").write_text(f"{header}\n{rows}\n")
    assert [copy.gridsum(f"office {it} {it}.csv").returncode for it in ("moves", "displays")] == [0, 0]
    with copy.view("--tariff tariff.toml") as (url, _):
        page.goto(url)
        for pile, meter, why in [
            ("Corrected by display · 2", moved, "shared out by what was read from the display"),
            ("Display refused · 1", slip, "the statements come to less"),
        ]:
            page.get_by_role("button", name=pile).click()
            page.locator(".invoices").get_by_role("button", name=meter).first.click()
            expect(page.locator(".bill").first).to_contain_text(why)
            doubts = [doubt for it in copy.invoices(meter) for doubt in it["doubts"]]
            expect(page.locator(".bill .caution")).to_have_text(doubts)
        expect(page.locator(".bill")).to_contain_text("tariff.toml")


def test_one_slow_answer_does_not_lengthen_the_pause_after_it(page, week):
    page.clock.install()
    held = []
    page.route(f"**/{OVERVIEW}", lambda route: held.append(route))
    page.goto(week.url)
    while not held:
        page.wait_for_timeout(100)
    page.clock.pause_at(page.evaluate("Date.now() / 1000 + 12"))
    held[0].continue_()
    expect(page.locator(".whole")).to_have_count(2)
    with page.expect_request(f"**/{OVERVIEW}"):
        page.clock.run_for(3100)


def test_requests_that_were_given_up_do_not_lengthen_the_pause_after_an_answer(page, week):
    page.clock.install()
    page.goto(week.url)
    expect(page.locator(".whole")).to_have_count(2)
    held, stale = [], page.get_by_role("alert").filter(has_text="may be out of date")
    page.route(f"**/{OVERVIEW}", lambda route: held.append(route))
    for count in (1, 2, 3):
        while len(held) < count:
            page.wait_for_timeout(100)
        page.clock.fast_forward(25_000)
        if count < 3:
            held[-1].abort("timedout")
            expect(stale).to_be_visible()
    held[-1].continue_()
    expect(stale).to_have_count(0)
    page.clock.pause_at(page.evaluate("Date.now() / 1000 + 20"))
    deadline = time.monotonic() + 30
    while len(held) < 4:
        assert time.monotonic() < deadline
        page.wait_for_timeout(100)


@pytest.mark.parametrize("width", [320, 1440])
def test_long_names_hide_no_verdict_or_gap(page, week, width):
    alter(page, OVERVIEW, lambda it: [row.update(district=row["district"] + "_feeder" * 9) for row in it["balances"]])
    alter(page, f"{OVERVIEW}/meters/*", lambda bills: bills[0].update(meter="E0043007052870318"))
    page.set_viewport_size({"width": width, "height": 740})
    page.goto(week.url)
    expect(page.locator(".bill")).to_be_visible()

    def edge(locator, side):
        return locator.evaluate(f"it => it.getBoundingClientRect().{side}")

    for row in page.locator("tr.whole").all():
        assert edge(row.locator("button"), "right") <= edge(row.locator(".tag"), "left")
        assert edge(row.locator(".gap"), "right") <= edge(page.locator(".reconciliation .scroll"), "right") + 1
    assert edge(page.locator(".bill .tag"), "right") <= edge(page.locator(".bills"), "right") <= width


def test_a_focused_row_lies_below_the_tables_header(page, week):
    page.goto(week.url)
    page.get_by_role("button", name="From statements").click()
    page.locator(".invoices tbody button").nth(30).focus()
    header = page.locator(".invoices thead th").first
    for _ in range(20):
        page.keyboard.press("Shift+Tab")
        box = header.bounding_box()
        assert page.locator(":focus").bounding_box()["y"] >= box["y"] + box["height"] - 1


def test_a_proxys_error_is_not_blamed_on_the_period(page, week):
    page.goto(week.url)
    expect(page.locator(".whole")).to_have_count(2)
    page.route(f"**/{OVERVIEW}", lambda route: route.fulfill(status=502, body="Bad Gateway"))
    expect(page.get_by_role("alert")).to_contain_text("may be out of date")
    expect(page.get_by_role("alert")).to_have_count(1)


@pytest.mark.parametrize(("minutes", "warnings"), [(1, 0), (3, 1)])
def test_an_office_that_has_stopped_is_named(page, week, minutes, warnings):
    alter(page, OVERVIEW, lambda it: it.update(as_of_ms=it["heartbeat_ms"] + minutes * 60_000))
    page.goto(week.url)
    expect(page.locator(".whole")).to_have_count(2)
    expect(page.get_by_text("has not been seen on this database")).to_have_count(warnings)


def test_a_district_that_is_too_small_to_check_is_not_called_explained(page, week):
    alter(page, OVERVIEW, lambda it: [balance.update(verdict="too_small") for balance in it["balances"]])
    page.goto(week.url)
    expect(tile := page.get_by_label("Districts that close")).to_contain_text("0 of 2")
    assert "Every gap is explained" not in tile.inner_text(), "no gap was checked"


def test_a_bill_says_how_old_it_is(page, week):
    page.goto(week.url)
    expect(page.locator(".bill")).to_be_visible()
    assert "as of" in page.locator(".bills").inner_text(), "it may be a minute old, and does not say so"


def test_a_bill_follows_a_move_and_its_undoing_at_once(week):
    meter = week.meter("solar")
    (week.folder / "one-move.csv").write_text(f"meter,day\n{meter},2025-10-23\n")
    counts = []
    for command in ["moves one-move.csv", "moves one-move.csv --undo"] * 3:
        assert week.gridsum(f"office {command}").returncode == 0
        counts.append(len(get(week.url, f"{OVERVIEW}/meters/{meter}").json()))
    assert counts == [2, 1] * 3


def test_a_failing_band_and_an_invoice_without_energy_are_not_passed_over(page, week):
    def spoil(overview):
        for balance in overview["balances"]:
            balance["verdict"] = "closes" if balance["band"] is None else "under_stated"
        overview["invoices"]["summary"]["unknown"] = 1

    alter(page, OVERVIEW, spoil)
    page.goto(week.url)
    expect(page.locator("tr.whole .tag")).to_have_text(["A band fails"] * 2)
    expect(page.get_by_label("Billed on statements")).to_contain_text("1 invoice without energy")


def test_odd_searches_and_filters_are_not_blamed_on_the_office(page, week):
    page.goto(f"{week.url}&district=Atlantis")
    expect(page.locator(".invoices")).to_contain_text("No invoices: no district had this name")
    find(page, ".")
    expect(page.locator(".bills")).to_contain_text("is not a meter's id")
    find(page, meter := week.meter("dead"))
    find(page, " ")
    page.get_by_label("District of the invoices").select_option("Hill")
    expect(page).to_have_url(re.compile(f"district=Hill.*meter={meter}"))


def test_a_token_in_curly_quotes_is_not_known(page, week):
    (week.folder / "quoted.toml").write_text(week.gridsum("token typist --out typist.token").stdout)
    with week.view("--tariff tariff.toml --config quoted.toml") as (url, _):
        page.goto(url)
        page.get_by_label("Token").fill("\N{LEFT DOUBLE QUOTATION MARK}a guess\N{RIGHT DOUBLE QUOTATION MARK}")
        with page.expect_response("**/v1/periods"):
            page.keyboard.press("Enter")
        expect(page.get_by_role("alert")).to_contain_text("not known")


def test_on_a_phone_a_chosen_bill_comes_into_sight_with_the_focus_and_no_alarm_covers_it(page, week):
    alter(page, OVERVIEW, lambda it: it["balances"][0].update(over_class_meters="1001 1002"))
    page.set_viewport_size({"width": 360, "height": 500})
    page.goto(week.url)
    page.locator(".invoices tbody button").first.click()
    expect(page.locator(".bills")).to_be_focused()
    expect(page.locator(".bills")).to_be_in_viewport()
    expect(page.get_by_role("alert")).to_contain_text("Over class")
    expect(page.get_by_role("alert")).not_to_be_in_viewport()


def test_a_failed_download_is_not_blamed_on_an_office_that_answers_again(page, week):
    page.route("**/files/*", lambda route: route.abort(), times=1)
    page.goto(week.url)
    page.get_by_role("button", name="reconciliation.csv").click()
    expect(page.locator(".downloads")).to_contain_text("try the download once more")
    expect(page.get_by_role("alert")).to_have_count(0)


def test_a_damaged_total_blocks_no_bill_that_the_command_prints(week):
    with closing(sqlite3.connect(week.folder / "office.sqlite")) as original:
        original.execute("VACUUM INTO ?", [str(week.folder / "damaged.sqlite")])
    with closing(sqlite3.connect(week.folder / "damaged.sqlite")) as copy, copy:
        copy.execute("UPDATE totals SET net_wh = net_wh + 1 WHERE interval_number = 50")
    with week.view("--tariff tariff.toml --database damaged.sqlite") as (url, _):
        assert get(url, OVERVIEW).status_code == 500
        answer = get(url, f"{OVERVIEW}/meters/{(meter := week.meter('solar'))}")
        assert answer.json() == week.invoices(meter)
