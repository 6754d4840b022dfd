"""The control room's areas, its loads against their usual, and its earlier days, held to what Python works out."""

import re
import subprocess
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from statistics import median

import pytest
import test_page_states
from conftest import PAST_GAP, run_past
from gridsum import Client
from playwright.sync_api import expect
from programs import GRIDSUM
from test_page_states import ANY_ORIGIN, HISTORIES

# In UTC, as the made-up days are.
page = test_page_states.page
DAY = 96
# At noon on day 30 District 002 is dark, as it was three weeks before.
NOON = 30 * DAY + 48


def cells(page, column):
    return page.locator(f".districts tbody tr > :nth-child({column})")


def statements(past, interval):
    return {each["district"]: each for each in past.publication(interval)["statements"] if "wh" in each["outcome"]}


@pytest.mark.parametrize(("interval", "days"), [(NOON + 7 * DAY, (7, 14, 21)), (2 * DAY + 5, (1, 2))])
def test_each_district_is_sorted_and_shaded_against_its_usual(page, past, interval, days):
    def means(interval):
        return {name: it["outcome"]["wh"] / it["enrolled"] for name, it in statements(past, interval).items() if name}

    earlier = [means(interval - each * DAY) for each in days]
    changes = {
        name: now / median(it[name] for it in earlier if name in it) - 1 for name, now in means(interval).items()
    }
    names = sorted(changes, key=changes.get)
    texts = [re.sub("^.0%", "0%", f"{changes[name]:+.0%}").replace("-", "\N{MINUS SIGN}") for name in names]

    page.goto(f"{past.page}/#interval={interval}&district={names[0]}")
    expect(page.locator(".district .facts")).to_contain_text(f"Against usual{texts[0]}")
    page.get_by_role("button", name="Table").click()
    page.get_by_role("button", name="Change").click()
    expect(cells(page, 4)).to_have_text([*texts, ""])
    expect(cells(page, 1)).to_have_text([*names, "District 001"])
    page.get_by_role("button", name="Against usual").click()
    for name, change in changes.items():
        shade = "out-" if change < -0.075 else "plain" if change < 0.075 else "in-"
        expect(page.get_by_role("option", name=name)).to_have_class(re.compile(f"tile {shade}"))


def test_a_dark_district_is_furthest_from_usual_and_the_system_names_the_meters_that_it_lacks(page, past):
    system = statements(past, NOON)[None]
    page.goto(f"{past.page}/#interval={NOON}")
    lost = system["enrolled"] - system["counted"]
    usual = page.locator(".system .facts > *", has_text="Against usual")
    assert re.search(f"\N{MINUS SIGN}\\d\\d%, {lost:,} meters missing", usual.inner_text())
    page.get_by_role("button", name="Table").click()
    page.get_by_role("button", name="Change").click()
    expect(cells(page, 1).first).to_have_text("District 002")
    expect(cells(page, 4).first).to_have_text("No total")


def test_the_first_day_has_no_usual_and_no_earlier_days(page, past):
    page.goto(f"{past.page}/#interval=5")
    page.get_by_role("button", name="Table").click()
    expect(page.locator(".districts")).to_contain_text("There is no earlier day to compare with.")
    expect(page.locator(".change, .overlays > *")).to_have_count(0)


def test_a_chart_has_the_same_time_on_the_day_and_the_week_before(page, past):
    page.goto(f"{past.page}/#interval={NOON}")
    expect(page.locator(".system")).to_contain_text("Peak of the chart")
    chart = page.locator(".system .u-over")
    chart.hover(position={"x": chart.bounding_box()["width"] * 48.5 / DAY, "y": 20})
    for name, days in [("Day", 1), ("Week", 7)]:
        megawatts = statements(past, NOON - days * DAY)[None]["outcome"]["wh"] * 4 / 10**6
        expect(page.locator(".system .tip")).to_contain_text(f"{name} before: {megawatts:#.3g} MW")


def open_hosted(page, past, file, address):
    folder = file.parent
    subprocess.run([GRIDSUM, "page", "--committee", past.file, "--areas", file, "--out", folder], check=True)
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=folder)) as host:
        threading.Thread(target=host.serve_forever, daemon=True).start()
        page.goto(f"http://127.0.0.1:{host.server_port}/#{address}")
        page.get_by_role("button", name="Regions").click()
        host.shutdown()


def test_a_hosted_page_calls_no_area_whole_beside_a_district_that_its_tree_lacks(page, past, tmp_path):
    file = tmp_path / "areas.csv"
    file.write_text("district,region\nDistrict 001,North\nDistrict 002,North\nDistrict 003,South\n")
    open_hosted(page, past, file, "area=region South")
    assert "Partial. The tree of areas lacks 1 district: District 004." in page.locator(".area").inner_text()
    expect(page.locator(".tile.partial", has_text="South")).to_be_visible()


def test_a_hosted_page_adds_up_areas_as_python_does_and_names_what_one_lacks(page, past, tmp_path):
    file, odd = tmp_path / "areas.csv", "<b>North & #1"
    rows = (f"District 00{number},{substation},{odd}\n" for number, substation in enumerate([odd] * 3 + ["South"], 1))
    file.write_text("district,substation,region\n" + "".join(rows))
    region, north, _ = next(Client(past.file).follow(areas=file, after=NOON - 1)).partial_wh
    open_hosted(page, past, file, f"interval={NOON}")
    for wh, below, tiles in [(region, "Substations", 2), (north, "Districts", 3)]:
        page.locator(".tile.partial", has_text=odd).click()
        expect(page.locator(".area data")).to_have_attribute("value", str(wh))
        expect(page.locator(".area")).to_contain_text("Partial. It lacks 2 districts: District 001, District 002.")
        expect(page.locator("#districts-title")).to_contain_text(f"{below} {tiles}")
    page.get_by_role("searchbox").fill("004")
    expect(page.locator("#district-title")).to_contain_text("District 004")


def test_a_hosted_page_shows_each_interval_with_the_areas_that_it_had(page, past, tmp_path):
    file, client = tmp_path / "areas.csv", Client(past.file)
    switch = next(client.follow(after=NOON - 1)).start_utc[0].isoformat()
    rows = "".join(f"District 00{number},{region},\n" for number, region in enumerate("NNNS", 1))
    file.write_text(f"district,region,from\n{rows}District 003,S,{switch}\n")
    for interval, names in [(NOON - 1, ["District 004"]), (NOON, ["District 003", "District 004"])]:
        open_hosted(page, past, file, f"interval={interval}&area=region S")
        wh = sum(statements(past, interval)[name]["outcome"]["wh"] for name in names)
        expect(page.locator(".area data")).to_have_attribute("value", str(wh))


def test_an_open_page_follows_its_hosts_areas_and_says_when_it_cannot(page, past, tmp_path):
    def write(regions):
        rows = "".join(f"District 00{number},{region}\n" for number, region in enumerate(regions, 1))
        (file := tmp_path / "areas.csv").write_text(f"district,region\n{rows}")
        subprocess.run([GRIDSUM, "page", "--committee", past.file, "--areas", file, "--out", tmp_path], check=True)

    totals = {name[-1]: it["outcome"]["wh"] for name, it in statements(past, 7).items() if name}
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as host:
        threading.Thread(target=host.serve_forever, daemon=True).start()
        write("NNSS")
        page.goto(f"http://127.0.0.1:{host.server_port}/#interval=7&area=region S")
        expect(page.locator(".area data")).to_have_attribute("value", str(totals["3"] + totals["4"]))
        write("NNNS")
        expect(page.locator(".area data")).to_have_attribute("value", str(totals["4"]))
        host.shutdown()
    expect(page.get_by_role("alert").filter(has_text="The areas may be out of date")).to_be_visible()


def test_one_of_34000_districts_is_found_and_only_a_few_are_drawn(page, tmp_path):
    with run_past(tmp_path, "--districts=34000", "--days=1") as (streets, _):
        # Making up a history of so many takes minutes.
        page.route(HISTORIES, lambda route: route.fulfill(status=404, headers={"Access-Control-Allow-Origin": "*"}))
        page.goto(f"{streets.page}/#interval=7")
        totals = {name: each["outcome"]["wh"] for name, each in statements(streets, 7).items() if name}
        expect(cells(page, 1)).to_have_text(sorted(totals, key=totals.get, reverse=True)[:100])
        page.get_by_role("searchbox").press_sequentially("33987")
        expect(page.locator(".district data")).to_have_attribute("value", str(totals["District 33987"]))
        expect(cells(page, 1)).to_have_text(["District 33987"])
        expect(page.get_by_role("alert").filter(has_text="Tampering")).to_have_count(0)


def test_an_area_without_a_total_keeps_its_card_and_says_why(page, past, tmp_path):
    file = tmp_path / "areas.csv"
    file.write_text("district,region\nDistrict 001,Small\n" + "".join(f"District 00{it},Rest\n" for it in "234"))
    open_hosted(page, past, file, "area=region Small&interval=7")
    small, said = past.publication(7)["statements"][0], page.locator(".area").inner_text()
    assert "Too small" in said and f"{small['counted']} of {small['enrolled']}" in said
    page.evaluate(f"location.hash = 'area=region Rest&interval={PAST_GAP}'")
    expect(page.locator(".district")).to_contain_text(re.compile("region Rest.*No total was published"))
    page.evaluate("location.hash = 'area=region Moon'")
    expect(page.locator(".district")).to_contain_text(re.compile("region Moon.*No area has this name"))


def test_the_alarm_of_an_outage_counts_the_meters_that_the_system_leaves_out(page, past):
    def as_at_noon(route):
        route.fulfill(json=route.fetch().json() | {"next": NOON + 1, "intervals": []}, headers=ANY_ORIGIN)

    page.route("**/v1/status", as_at_noon)
    page.goto(past.page)
    system, alarm = statements(past, NOON)[None], page.get_by_role("alert").filter(has_text="Readings are missing")
    assert f" {system['enrolled'] - system['counted']:,} meters" in alarm.inner_text()


def test_a_long_name_fits_a_phone_and_opening_its_row_keeps_the_focus(page, past, tmp_path):
    file, name = tmp_path / "areas.csv", "W" * 60
    file.write_text("district,region\n" + "".join(f"District 00{it},{name}\n" for it in range(1, 5)))
    page.set_viewport_size({"width": 360, "height": 740})
    open_hosted(page, past, file, "view=table")
    page.locator(".districts tbody").get_by_role("button", name=name).press("Enter")
    expect(page.get_by_role("navigation")).to_contain_text(name)
    expect(page.locator("#districts-title")).to_be_focused()
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
