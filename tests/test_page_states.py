"""What the control room shows when a total is missing, old or cannot be fetched, and what it keeps in its address."""

import csv
import re
from datetime import UTC, date, datetime, timedelta

import pytest
import requests
from conftest import PAST_GAP, run_past
from playwright.sync_api import expect
from python.support import DENIAL, STRANGERS_404S, Cabal, history, vector

PUBLICATIONS = re.compile(r"/v1/intervals/\d+$")
HISTORIES = re.compile(r"/v1/signed-totals")
FIGURES = ".badge, .system data, .district data, .tile, .refusals li"
ANY_ORIGIN = {"Access-Control-Allow-Origin": "*"}


@pytest.fixture(scope="module")
def town(tmp_path_factory):
    """The address of twenty days of 40 districts, and the interval that is missing, which is at noon two days ago."""
    gap = 18 * 96 + 48
    with run_past(tmp_path_factory.mktemp("town"), "--days=20", "--districts=40", f"--gap={gap}") as (served, _):
        yield served.page, gap


@pytest.fixture
def page(browser):
    """In UTC, as the made-up days are, and with dates that are typed month first."""
    page, errors = browser.new_page(viewport={"width": 1440, "height": 900}, timezone_id="UTC", locale="en-US"), []
    page.on("pageerror", lambda error: errors.append(error))
    yield page
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert not errors


def row(url, interval):
    """The API's row for the system in an interval."""
    schedule = requests.get(f"{url}/v1/committee", timeout=60).json()["terms"]["schedule"]
    start = datetime.fromtimestamp((schedule["first_close_ms"] + (interval - 1) * 900_000) / 1000, UTC)
    query = {"scope": "system", "from": start.isoformat(), "to": (start + timedelta(minutes=15)).isoformat()}
    return requests.get(f"{url}/v1/totals", query, timeout=60).json()["totals"][0]


def day_of(url, interval):
    return date.fromisoformat(row(url, interval)["start_utc"][:10])


def latest_of(page):
    page.locator(".system data").wait_for()
    return int(page.locator(".system").get_attribute("data-interval"))


def expect_interval(page, url, interval):
    expect(page.locator("#system-title")).to_contain_text(f"interval {interval}")
    expect(page.locator(".system data")).to_have_attribute("value", str(row(url, interval)["net_wh"]))


def expect_days_verified(page):
    expect(page.locator(".days")).to_contain_text(re.compile(r"Verified here: ([\d,]+) of \1 "))


def expect_stale_in_sight(page):
    """Even at the page's end. The figures are marked too."""
    expect(page.locator(".alarm.stale")).to_be_visible(timeout=90_000)
    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    is_on_top = """(alarm) => {
      const { left, top } = alarm.getBoundingClientRect();
      return scrollY > 0 && alarm.contains(document.elementFromPoint(left + 20, top + 20));
    }"""
    assert page.locator(".alarm.stale").evaluate(is_on_top)
    assert "out of date" in page.locator(".figure").first.evaluate("it => getComputedStyle(it, '::after').content")


def saved(page, button):
    with page.expect_download() as download:
        page.get_by_role("button", name=button).click()
    return list(csv.DictReader(download.value.path().read_text().splitlines()))


def test_days_that_could_not_be_fetched_say_so_are_not_saved_and_come_by_themselves(page, past):
    page.goto(past.page)
    first = day_of(past.page, latest_of(page)) - timedelta(days=9)
    expect_days_verified(page)
    page.context.set_offline(True)
    page.get_by_label("First day").fill(str(first))
    expect(page.locator(f"[data-day='{first}']")).to_contain_text("Could not fetch")
    expect(page.locator(".days")).not_to_contain_text("No total")
    for button in ("Days as CSV", "Intervals as CSV"):
        expect(page.get_by_role("button", name=button)).to_be_disabled()
    page.context.set_offline(False)
    expect_days_verified(page)
    assert [it["published_intervals"] for it in saved(page, "Days as CSV")[:9]] == ["96"] * 9


@pytest.mark.parametrize("failure", ["abort", 503, "cut short"])
def test_two_operators_word_makes_no_gap_while_the_others_fail(page, past, failure):
    liars = []

    def answer(route):
        node = route.request.url.split("/v1/")[0]
        if len(liars) < 2 and node not in liars:
            liars.append(node)
        if node in liars:
            is_history = HISTORIES.search(route.request.url)
            route.fulfill(
                status=200 if is_history else 404, json={"totals": []} if is_history else DENIAL, headers=ANY_ORIGIN
            )
        elif failure == "abort":
            route.abort()
        else:
            route.fulfill(status=200 if failure == "cut short" else failure, body='{"totals": [', headers=ANY_ORIGIN)

    page.route(re.compile(r"/v1/signed-totals|/v1/intervals/500$"), answer)
    page.goto(f"{past.page}/#interval=500")
    expect(page.locator(".system .absence")).to_contain_text("Could not fetch")
    for part in (".system .caption", ".district .caption", ".days"):
        expect(page.locator(part)).to_contain_text("Could not fetch")
    expect(page.locator("main")).not_to_contain_text(re.compile("No total|Peak"))
    assert len(liars) == 2


def test_an_interval_that_was_not_published_says_so_and_shows_no_others_figures(page, town):
    url, gap = town
    page.goto(url)
    page.get_by_role("button", name="7 days").click()
    page.get_by_role("slider").fill(str(gap + 1))
    expect_interval(page, url, gap + 1)
    page.get_by_role("slider").press("ArrowLeft")
    for card in (".system .summary", ".districts", ".refusals"):
        expect(page.locator(card)).to_contain_text("No total was published for this interval")
    expect(page.locator("#system-title")).to_contain_text(f"interval {gap}")
    expect(page.locator(FIGURES)).to_have_count(0)
    expect(page.locator(".system .caption")).to_contain_text("No total was published for 1 interval.")
    page.get_by_role("slider").press("ArrowLeft")
    expect_interval(page, url, gap - 1)


def test_an_interval_shows_no_figures_while_it_is_fetched_or_cannot_be(page, past):
    page.goto(past.page)
    wanted, held = latest_of(page) - 5, []
    page.route(PUBLICATIONS, lambda route: held.append(route))
    page.get_by_role("slider").fill(str(wanted))
    expect(page.locator(".system .absence")).to_contain_text("Fetching")
    expect(page.locator(FIGURES)).to_have_count(0)
    page.route(PUBLICATIONS, lambda route: route.abort())
    expect(page.locator(".system .absence")).to_contain_text("Could not fetch")
    expect(page.locator(FIGURES)).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")
    expect_interval(page, past.page, wanted)


def test_totals_from_before_the_pinned_committee_are_not_called_unpublished(page, past):
    old, statements = Cabal(), vector("publication")["publication"]["statements"]
    new = old.successor(schedule=old.file["terms"]["schedule"])

    def answer(route):
        path = route.request.url.split("/v1/")[1].split("?")[0]
        body = {
            "status": {"next": 18, "now_ms": 0, "intervals": [], "peers": []},
            "intervals/16": old.publish(statements, interval=16),
            "intervals/17": new.publish(statements, interval=17),
            "signed-totals": {"totals": [{"proof": {"signed": old.sign(interval=16)}}]},
        }.get(path)
        route.fulfill(status=200 if body else 404, json=body or DENIAL, headers=ANY_ORIGIN)

    page.route("**/config.json", lambda route: route.fulfill(json={"committee": new.file}))
    page.route("**/v1/**", answer)
    page.goto(f"{past.page}/#interval=16")
    for part in (".system .absence", ".days"):
        expect(page.locator(part)).to_contain_text("before the pinned committee")
    expect(page.get_by_role("button", name="Days as CSV")).to_be_disabled()


@pytest.mark.parametrize(("servers", "first"), [(2, 0), (3, 0), (3, 4)])
def test_totals_from_before_the_pinned_committee_are_shown_once_three_operators_serve_them(page, past, servers, first):
    old = Cabal()
    new = old.strangers()
    recent = history({17: new}) | {
        "/v1/status": {"next": 18, "now_ms": 0, "intervals": [], "peers": []},
        "/v1/epochs/1": old.hand_over(new, 5),
        "/v1/committee": old.file,
    }
    whole = recent | history({16: old, 17: new})

    def answer(route):
        origin, path = route.request.url.split("?")[0].split("/v1/")
        body = (whole if origin in new.committee.urls()[first : first + servers] else recent).get(f"/v1/{path}")
        route.fulfill(status=200 if body else 404, json=body or DENIAL, headers=ANY_ORIGIN)

    page.route("**/config.json", lambda route: route.fulfill(json={"committee": new.file}))
    page.route("**/v1/**", answer)
    page.goto(f"{past.page}/#interval=16")
    if servers == 3:
        expect(page.locator(".system .badge")).to_have_attribute("title", "Signed by operators 1, 2, 3, 4, 5")
    expect(page.locator(".system .absence")).to_have_count(3 - servers)


def test_a_typed_day_that_has_no_totals_is_taken_to_the_nearest_that_has_and_the_page_says_so(page, town):
    page.goto(town[0])
    today, began = day_of(town[0], latest_of(page)), day_of(town[0], 0)
    # On its way to the future, the date passes through the past.
    page.get_by_label("Last day").fill(str(today - timedelta(days=3)))
    page.get_by_label("Last day").blur()
    page.get_by_label("Last day").press_sequentially(f"1231{today.year + 1}", delay=150)
    expect(page.locator(".days [role=status]")).to_contain_text("There are no later totals, so the last day is")
    assert saved(page, "Days as CSV")[-1]["period"] == str(today)
    expect(page.get_by_label("Last day")).to_have_value(str(today))

    page.get_by_label("Last day").fill(str(began + timedelta(days=1)))
    page.get_by_label("First day").fill(str(began + timedelta(days=1)))
    page.get_by_label("First day").fill("2001-01-01")
    expect(page.locator(".days [role=status]")).to_contain_text("There are no earlier totals, so the first day is")
    assert saved(page, "Days as CSV")[0]["period"] == str(began)


def test_an_old_day_opens_with_its_own_curve_and_peak_and_can_be_stepped_through(page, past):
    day = day_of(past.page, 960)
    page.goto(past.page)
    page.get_by_role("button", name="7 days").click()
    page.get_by_label("Last day").fill(str(day))
    page.locator(f"[data-day='{day}'] button").press("Enter")
    expect_interval(page, past.page, 960)
    expect(page.get_by_role("slider")).to_be_focused()
    expect(page.get_by_role("slider")).to_be_in_viewport()
    query = {"scope": "system", "from": day, "to": day + timedelta(days=1), "tz": "UTC"}
    peak = max(requests.get(f"{past.page}/v1/totals", query, timeout=60).json()["totals"], key=lambda it: it["net_wh"])
    name = f"{day:%a} {day.day} {day:%b}t?"
    expect(page.locator(".system .facts")).to_contain_text(re.compile(f"Peak.*{name} {peak['start_utc'][11:16]}"))
    expect(page.locator(".caption")).to_have_text([re.compile(f"^{name} 00:00 to")] * 2)
    for key, interval in [("ArrowRight", 961), ("End", 1055)]:
        page.keyboard.press(key)
        expect_interval(page, past.page, interval)
    for button, interval in [("Later", 1151), ("Earlier", 1055), ("Earlier", 959)]:
        page.get_by_role("button", name=button, exact=True).click()
        expect_interval(page, past.page, interval)


def test_an_interval_that_was_not_published_is_marked_in_the_export(page, past):
    day = day_of(past.page, PAST_GAP - 1)
    page.goto(past.page)
    page.get_by_label("Last day").fill(str(day))
    expect(page.locator(f"[data-day='{day}']")).to_contain_text("95 of 96 intervals, 1 not published")
    rows = saved(page, "Intervals as CSV")
    assert [int(it["interval"]) for it in rows] == list(range(192))
    lacking = [(int(it["interval"]), it["refusal"], it["counted_meters"]) for it in rows if not it["net_wh"]]
    assert lacking == [(PAST_GAP, "unpublished", "")]


def test_the_demo_gives_a_margin_for_homes(page, committee):
    def lacks_meters(it):
        return it["outcome"]["status"] == "published" and it["counted"] < it["enrolled"] < 1.1 * it["counted"]

    interval, name = next(
        (interval, it["district"])
        for interval in range(20)
        for it in committee.publication(interval)["statements"][:-1]
        if lacks_meters(it)
    )
    page.goto(f"{committee.page}#district={name}&interval={interval}")
    page.locator(".district").get_by_label("no meter here is industrial").check()
    expect(page.locator(".district .facts")).to_contain_text(re.compile(r"± \d"))


def test_operators_that_cannot_be_asked_about_homes_are_not_said_to_disagree(page, past):
    page.route(re.compile("homes_only"), lambda route: route.abort())
    page.goto(f"{past.page}/#district=District 003")
    page.locator(".district").get_by_label("no meter here is industrial").check()
    expect(page.locator(".district")).to_contain_text("Could not ask the operators")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator(".district .facts")).to_contain_text(re.compile(r"± \d"))


def test_the_hours_that_are_still_to_come_are_not_missing(page, past):
    page.goto(past.page)
    expect_days_verified(page)
    today = page.locator(".days tbody tr").first
    expect(today.locator("td").last).to_have_text(re.compile(r"^(99|100)[.\d]*%$"))
    expect(today).not_to_have_class("incomplete")


def test_an_old_interval_is_not_live(page, past):
    page.goto(past.page)
    expect(page.locator("header .state")).to_have_text("Live")
    page.get_by_role("slider").press("Home")
    expect(page.locator("header .state")).to_have_text("Not the latest")
    expect(page.locator(".system .age")).to_have_text("24 h before the latest")
    page.get_by_role("button", name="Latest").click()
    expect(page.locator("header .state")).to_have_text("Live")


@pytest.mark.parametrize("width", [390, 360])
def test_the_tables_fit_a_phone(page, town, width):
    page.set_viewport_size({"width": width, "height": 800})
    # District 002 has an outage then, which takes the most words.
    page.goto(f"{town[0]}/#interval=50")
    page.get_by_role("button", name="Table").click()
    expect(page.locator(".districts tbody tr")).to_have_count(40)
    for part in (".districts .table", ".days .rows", "html"):
        assert page.locator(part).evaluate("it => it.scrollWidth <= it.clientWidth"), part


@pytest.mark.parametrize("width", [1440, 1280, 1100])
def test_every_large_tile_has_its_whole_name(page, town, width):
    page.set_viewport_size({"width": width, "height": 900})
    page.goto(town[0])
    expect(page.locator(".tile b").first).to_be_visible()
    nameless = """tiles => tiles.filter((tile) => {
      const name = tile.querySelector("b");
      return Math.min(tile.clientWidth, tile.clientHeight) > 55 && !(name && name.scrollHeight <= name.clientHeight);
    }).length"""
    assert page.locator(".tile").evaluate_all(nameless) == 0


def test_the_page_follows_its_address_and_an_unknown_district_is_no_other(page, past):
    page.goto(f"{past.page}/#district=District 003")
    expect(page.locator("#district-title")).to_contain_text("District 003")
    page.evaluate("location.hash = 'district=District 004'")
    expect(page.locator("#district-title")).to_contain_text("District 004")
    page.evaluate("location.hash = 'district=<b>Nowhere&energy=district&interval=1e99&span=-1&first=2026-02-31'")
    expect(page.locator(".district")).to_contain_text(re.compile("<b>Nowhere.*No district has this name"))
    expect(page.locator(".district data, .tile[aria-selected=true]")).to_have_count(0)
    expect(page.locator(".days")).to_contain_text('"2026-02-31" is no date')
    page.get_by_role("listbox").press("ArrowRight")
    expect(page.locator(".district data")).to_be_visible()
    page.evaluate("location.hash = 'interval=9999999'")
    expect(page.locator(".system .absence")).to_contain_text("have not come yet")


def test_a_reload_keeps_the_interval_and_the_dates(page, past):
    page.goto(past.page)
    interval, day = latest_of(page) - 200, day_of(past.page, 960)
    page.get_by_role("button", name="3 days").click()
    page.get_by_role("slider").fill(str(interval))
    page.get_by_label("Last day").fill(str(day))
    page.get_by_label("First day").fill(str(day))
    expect(page).to_have_url(re.compile("first="))
    page.reload()
    expect_interval(page, past.page, interval)
    expect(page.get_by_role("button", name="3 days")).to_have_attribute("aria-pressed", "true")
    expect(page.locator(".days tbody tr")).to_have_attribute("data-day", str(day))


def test_no_other_alarm_covers_the_mark_of_stale_totals(page, past):
    forgers = []

    def answer(route):
        node = route.request.url.split("/v1/")[0]
        forgers[:] = forgers or [node]
        if node not in forgers:
            return route.continue_()
        totals = route.fetch().json()
        totals["statements"][-1]["counted"] -= 1
        return route.fulfill(json=totals, headers=ANY_ORIGIN)

    page.route(PUBLICATIONS, answer)
    page.goto(past.page)
    expect(page.get_by_role("alert")).to_contain_text("Tampering")
    latest_of(page)
    page.unroute_all(behavior="ignoreErrors")
    page.context.set_offline(True)
    expect_stale_in_sight(page)


def test_a_page_that_could_not_start_tries_again_by_itself(page, past):
    page.route("**/config.json", lambda route: route.fulfill(status=503), times=1)
    page.goto(past.page)
    expect(page.get_by_role("alert")).to_contain_text("No committee to trust")
    expect(page.locator(".system data")).to_be_visible(timeout=90_000)


@pytest.mark.parametrize("body", STRANGERS_404S, ids=["nginx", "FastAPI", "Spring"])
def test_a_proxys_plain_404_is_a_failed_fetch_and_no_denial(page, past, body):
    kind = "text/html" if body.startswith(b"<") else "application/problem+json"
    lost = re.compile(r"/v1/signed-totals|/v1/intervals/500$")
    page.route(lost, lambda route: route.fulfill(status=404, content_type=kind, body=body, headers=ANY_ORIGIN))
    page.goto(f"{past.page}/#interval=500")
    for part in (".system .absence", ".system .caption", ".days"):
        expect(page.locator(part)).to_contain_text(re.compile("Could not fetch|No total"))
    assert "No total" not in page.locator("main").inner_text()


def test_the_demos_history_is_saved_with_the_times_of_the_api(page, committee):
    page.goto(committee.page)
    expect_days_verified(page)
    first = saved(page, "Intervals as CSV")[0]
    query = {"scope": "system", "from": "2020-01-01T00:00:00Z"}
    rows = requests.get(f"{committee.urls[0]}/v1/totals", query, timeout=60).json()["totals"]
    assert any(it["start_utc"] == first["start_utc"] and it["end_utc"] == first["end_utc"] for it in rows), first


def test_a_reload_keeps_the_view_of_the_districts(page, past):
    page.goto(past.page)
    page.get_by_role("button", name="Table").click()
    page.get_by_role("button", name="3 days").click()
    expect(page).to_have_url(re.compile("span="))
    page.reload()
    expect(page.get_by_role("button", name="Table")).to_have_attribute("aria-pressed", "true")


def test_a_reload_keeps_the_sort_and_back_undoes_a_choice(page, past):
    page.goto(f"{past.page}/#view=table&district=District+003")
    page.get_by_role("button", name="Coverage").last.click()
    expect(page).to_have_url(re.compile("sort="))
    page.reload()
    expect(page.locator("th[aria-sort=ascending]")).to_have_text("Coverage")
    page.locator(".table").get_by_role("button", name="District 004").click()
    expect(page).to_have_url(re.compile("004"))
    page.go_back()
    expect(page.locator("#district-title")).to_contain_text("District 003")


def test_a_refused_district_says_that_its_meters_are_the_counted_ones(page, past):
    page.goto(past.page)
    expect(page.locator(".refusals li").first).to_contain_text(re.compile(r"\d+ of \d+ counted"))


def test_a_first_day_has_no_intervals_from_before_the_start(page, past):
    page.goto(past.page)
    assert (
        page.evaluate("""async () => {
      const { addUp } = await import("./app/data/days.js");
      const { Timeline } = await import("./app/view/format.js");
      const timeline = new Timeline({ firstStartMs: Date.UTC(2027, 0, 1, 1), intervalMs: 900_000 });
      return addUp(timeline, { totals: new Map(), census: () => ({}) }, "2027-01-01", "2027-01-01", 10)[0].due;
    }""")
        == 10
    )


def test_a_tapped_tile_has_its_tip_on_a_phones_screen(page, town):
    page.set_viewport_size({"width": 320, "height": 700})
    page.goto(town[0])
    for index in range(12):
        page.locator(".tile").nth(index).hover()
        box = page.locator(".treemap .tip").bounding_box()
        assert 0 <= box["x"] <= 320 - box["width"]


def test_nodes_that_answer_are_up_even_if_they_are_not_ready(page, past):
    status = {"next": 0, "now_ms": 0, "intervals": [], "peers": [], "trouble": "too few peers"}
    page.route("**/v1/status", lambda route: route.fulfill(json=status, headers=ANY_ORIGIN))
    page.goto(past.page)
    expect(page.locator("#aggregators-title")).to_contain_text(re.compile(r"(\d) of \1 up, \1 not ready"))
