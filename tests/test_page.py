"""The control-room page, in a headless browser, against running nodes."""

import re
import ssl
import subprocess
import threading
import time
from datetime import date, timedelta
from functools import partial
from http.server import BaseHTTPRequestHandler, SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests
from conftest import LAN_HOST, run_demo
from gridsum.hashing import merkle_root
from gridsum.totals import Statement
from playwright.sync_api import expect
from programs import GRIDSUM, ROOT
from python.support import DENIAL, Cabal, vector

PUBLICATIONS = re.compile(r"/v1/intervals/\d+$")
HISTORIES = re.compile(r"/v1/signed-totals")


def shown(page):
    """The interval on show, and its system total, once there is one."""
    page.locator(".system data").wait_for()
    read = "card => [Number(card.dataset.interval), Number(card.querySelector('data').value)]"
    return page.locator(".system").evaluate(read)


def await_next_interval(page):
    expect(page.locator(".system")).not_to_have_attribute("data-interval", str(shown(page)[0]))


def assert_shows_what_was_signed(page, committee):
    interval, wh = shown(page)
    assert wh == committee.publication(interval)["statements"][-1]["outcome"]["wh"]
    expect(page.locator(".badge")).to_contain_text(re.compile(r"Verified here: [567] signatures"))


def tamper(page, urls, change, liars):
    """The first `liars` nodes that are asked for `urls` change their answers. Returns who they are."""
    lying = []

    def answer(route):
        node = route.request.url.split("/v1/")[0]
        if node not in lying and len(lying) < liars:
            lying.append(node)
        response = route.fetch()
        body = response.json()
        if node in lying and response.ok:
            change(body)
        route.fulfill(response=response, json=body)

    page.route(urls, answer)
    return lying


def tampering(page):
    return page.get_by_role("alert").filter(has_text="Tampering caught")


def inflate(publication):
    publication["statements"][-1]["outcome"]["wh"] += 1


def test_the_pages_estimates_are_the_apis_and_are_marked(page, past):
    page.goto(past.page)
    expect(page.locator(".system")).to_contain_text("Estimate, not signed")
    rows = requests.get(f"{past.page}/v1/totals?last=288&homes_only=true", timeout=60).json()["totals"]
    estimate = """async (rows) => {
      const { estimate } = await import("/app/data/estimate.js");
      const total = (it) => ({ ...it, wh: it.net_wh, counted: it.counted_meters, enrolled: it.enrolled_meters });
      const totals = rows.map(total);
      const parts = (of) => totals.filter((it) => !of.district && it.district && it.interval === of.interval);
      return totals.filter((it) => it.wh !== null).map((it) => estimate(it, parts(it), true));
    }"""
    in_page = [(it.get("wh"), it.get("marginWh")) for it in page.evaluate(estimate, rows)]
    assert in_page == [(it["estimate_wh"], it["estimate_margin_wh"]) for it in rows if it["net_wh"] is not None]


def test_the_page_states_a_margin_only_for_the_total_that_is_said_to_be_of_homes(page, past):
    page.goto(f"{past.page}/#district=District 003")
    district = page.locator(".district")
    expect(district).to_contain_text("± unknown")
    district.get_by_label("no meter here is industrial").check()
    expect(district).not_to_contain_text("± unknown")
    expect(page.locator(".system")).to_contain_text("± unknown")
    page.get_by_role("searchbox").fill("District 004")
    expect(district).to_contain_text("District 004")
    expect(district).to_contain_text("± unknown")


def test_the_page_gives_no_margin_where_the_roster_has_an_industrial_meter_whatever_two_operators_say(page, past):
    liars = []

    def answer(route):
        node, response = route.request.url.split("/v1/")[0], route.fetch()
        body = response.json()
        if len(liars) < 2:
            liars.append(node)
        if node not in liars:
            body["totals"][0]["estimate_margin_wh"] = None
        route.fulfill(response=response, json=body)

    page.route(re.compile("homes_only=true"), answer)
    page.goto(f"{past.page}/#district=District 003")
    district = page.locator(".district")
    district.get_by_label("no meter here is industrial").check()
    expect(district).to_contain_text("The operators do not confirm that")
    expect(district).to_contain_text("± unknown")


def test_a_node_serves_the_page_over_plain_http_and_a_new_interval_arrives(page, committee):
    page.goto(committee.urls[0].replace("127.0.0.1", LAN_HOST))
    assert not page.evaluate("isSecureContext")
    await_next_interval(page)
    assert_shows_what_was_signed(page, committee)
    expect(page.locator(".aggregators")).to_contain_text("7 of 7 up ·")
    expect(page.locator(".refusals")).to_contain_text("Too small")
    expect(page.locator(".fingerprint")).to_contain_text("not pinned")
    expect(page.get_by_role("alert")).to_have_count(0)
    expect(page.locator("header .state")).to_have_text("Live")


def test_a_tampered_total_is_flagged_and_another_node_is_asked(page, committee):
    lying = tamper(page, PUBLICATIONS, inflate, liars=1)
    page.goto(committee.page)
    expect(tampering(page)).to_contain_text("its figures are not the ones that were signed")
    expect(tampering(page)).to_contain_text(lying[0])
    operator = committee.urls.index(lying[0]) + 1
    expect(page.locator(f"[data-operator='{operator}']")).to_contain_text("Served this browser false totals")
    assert_shows_what_was_signed(page, committee)


def test_no_total_is_shown_while_every_node_tampers(page, committee):
    tamper(page, PUBLICATIONS, inflate, liars=7)
    page.goto(committee.page)
    expect(tampering(page)).to_have_count(7)
    expect(page.locator(".figure, .badge, .tile")).to_have_count(0)


def test_a_tampered_history_is_flagged(page, committee):
    def inflate_oldest(history):
        history["totals"][0]["proof"]["statement"]["outcome"]["wh"] += 1

    committee.publication(2)
    tamper(page, HISTORIES, inflate_oldest, liars=1)
    page.goto(committee.page)
    expect(tampering(page)).to_contain_text("served false history")


def test_a_link_pins_the_committee(page, committee):
    fingerprint = committee.publication(0)["signed"]["summary"]["committee"]
    page.goto(f"{committee.urls[1]}/?fingerprint={'0' * 64}")
    expect(page.get_by_role("alert")).to_contain_text(f"its committee is {fingerprint}")
    page.goto(f"{committee.urls[1]}/?fingerprint={fingerprint}")
    assert_shows_what_was_signed(page, committee)
    page.locator(".fingerprint").click()
    expect(page.get_by_role("dialog")).to_contain_text(fingerprint)
    expect(page.get_by_role("dialog")).to_contain_text("has pinned it")


def test_a_pinned_link_outlives_a_handover(page, committee):
    first, amendments = vector("committee"), vector("amendments")
    page.route("**/v1/committee", lambda route: route.fulfill(json=amendments["handover"]["committee"]))
    page.route("**/v1/committee?epoch=0", lambda route: route.fulfill(json=first["file"]))
    page.goto(f"{committee.urls[0]}/healthz?fingerprint={first['fingerprint']}")
    trust = "async () => (await (await import('/app/data/trust.js')).establishTrust()).committee.fingerprint"
    assert page.evaluate(trust) == first["fingerprint"]


def test_a_page_that_is_not_pinned_keeps_its_history_through_a_handover(page, committee):
    old, statements = Cabal(), vector("publication")["publication"]["statements"]
    new = old.successor(schedule=old.file["terms"]["schedule"])

    def answer(route):
        # The handover holds from interval 17.
        body = {
            "committee": new.file,
            "committee?epoch=0": old.file,
            "status": {"next": 18, "now_ms": 0, "intervals": [], "peers": []},
            "intervals/16": old.publish(statements, interval=16),
            "intervals/17": new.publish(statements, interval=17),
            "epochs/1": old.hand_over(new, 5),
        }.get(route.request.url.split("/v1/")[1])
        route.fulfill(status=200 if body else 404, json=body or DENIAL, headers={"Access-Control-Allow-Origin": "*"})

    page.route("**/v1/**", answer)
    page.goto(committee.urls[0])
    expect(page.locator(".system")).to_have_attribute("data-interval", "17")
    page.locator(".system").get_by_role("slider").press("ArrowLeft")
    expect(page.locator(".system")).to_have_attribute("data-interval", "16")


def test_the_page_leads_to_each_operator_whose_certificate_the_browser_refuses(page, committee, tmp_path):
    subprocess.run([GRIDSUM, "certificate", "--host", "127.0.0.1", "--out", tmp_path], check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")

    class Node(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if self.path in ("/healthz", "/v1/status") else 404)
            self.send_header("Access-Control-Allow-Origin", "*")
            self.end_headers()
            self.wfile.write(b'{"next": 0, "now_ms": 0, "intervals": [], "peers": []}')

    server = ThreadingHTTPServer(("127.0.0.1", 0), Node)
    server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    members = vector("committee")["file"]["terms"]["members"]
    for member in members:
        member["workers"][0]["url"] = f"https://127.0.0.1:{server.server_port}"
    page.route("**/config.json", lambda route: route.fulfill(json={"committee": Cabal(members=members).file}))
    page.goto(committee.page)
    links = page.locator(".certificates").get_by_role("link")
    expect(links).to_have_count(7)
    with page.context.expect_page() as opened:
        links.first.click()
    opened.value.locator("#details-button").click()
    opened.value.locator("#proceed-link").click()
    expect(links).to_have_count(0)
    server.shutdown()


def test_the_page_goes_over_to_a_committee_at_other_addresses(page, committee):
    old = Cabal()
    new, statements = old.strangers(), vector("publication")["publication"]["statements"]

    def answer(route):
        # The handover holds from interval 17, and those who have left get no later totals.
        cabal, latest = (new, 17) if ".new." in route.request.url else (old, 16)
        body = {
            "status": {"next": latest + 1, "now_ms": 0, "intervals": [], "peers": []},
            f"intervals/{latest}": cabal.publish(statements, interval=latest),
            "epochs/1": old.hand_over(new, 5),
        }.get(route.request.url.split("/v1/")[1])
        route.fulfill(status=200 if body else 404, json=body or DENIAL, headers={"Access-Control-Allow-Origin": "*"})

    page.route("**/config.json", lambda route: route.fulfill(json={"committee": old.file}))
    page.route("**/v1/**", answer)
    page.goto(committee.page)
    expect(page.locator(".system")).to_have_attribute("data-interval", "17")


def stand_in(page, committee, cabal, latest, handovers, statements=None):
    """Opens the page on operators of whom the one at index `i` has `latest[i]`. The rest are jammed.

    Both `latest` and `handovers`, which is by index too, may be changed afterwards.
    """
    urls = [member["workers"][0]["url"] for member in cabal.file["terms"]["members"]]
    schedule, counts = cabal.file["terms"]["schedule"], dict.fromkeys(["counted", "enrolled"], 0)
    system = {"district": None, "outcome": {"status": "refused", "reason": "too_few_meters"}, "list": [], **counts}

    def answer(route):
        node, path = route.request.url.split("/v1/")
        index = urls.index(node) if node in urls else None
        if index not in latest:
            return route.abort()
        interval = latest[index]
        *districts, last = statements or [system]
        publication = cabal.publish([*districts, last], interval=interval)
        # With none or two districts, the system's only sibling is their root.
        siblings = [merkle_root(Statement.parse(each).leaf for each in districts).hex()] if districts else []
        total = {"statement": last, "position": len(districts), "path": siblings, "signed": publication["signed"]}
        # Each says that it is the moment at which its own latest came out.
        now_ms = schedule["first_close_ms"] + interval * schedule["interval_ms"] + schedule["cutoff_ms"]
        body = {
            "status": {"next": interval + 1, "now_ms": now_ms, "intervals": [], "peers": []},
            f"intervals/{interval}": publication,
            f"intervals/{interval}/total": total,
            "epochs/1": handovers.get(index),
        }.get(path)
        route.fulfill(status=200 if body else 404, json=body or DENIAL, headers={"Access-Control-Allow-Origin": "*"})

    page.route("**/config.json", lambda route: route.fulfill(json={"committee": cabal.file}))
    page.route("**/v1/**", answer)
    page.goto(committee.page)


def at_interval_100():
    """A committee whose interval 100 closed five minutes ago."""
    first_close_ms = int(time.time() * 1000) - 300_000 - 100 * 900_000
    return Cabal(schedule=vector("committee")["file"]["terms"]["schedule"] | {"first_close_ms": first_close_ms})


@pytest.mark.parametrize(
    ("latest", "why"),
    [
        ([0], "overdue"),
        ([99] * 7, "overdue"),
        ([101] * 7, "have not closed yet"),
        ([100, 100, 99, 99], "has the word of 2"),
    ],
)
def test_liars_and_a_jam_make_the_page_say_that_it_is_stale(page, committee, latest, why):
    stand_in(page, committee, at_interval_100(), dict(enumerate(latest)), {})
    expect(page.get_by_role("alert")).to_contain_text(re.compile(f"Stale.*{why}"))
    expect(page.locator("header .state")).to_have_text("Stale")


def test_the_page_is_live_only_while_three_operators_answer_and_the_next_totals_are_not_overdue(page, committee):
    latest, state = dict.fromkeys(range(3), 100), page.locator("header .state")
    stand_in(page, committee, at_interval_100(), latest, {})
    expect(state).to_have_text("Live")
    del latest[2]
    expect(state).to_have_text("Stale")
    latest[6] = 100
    expect(state).to_have_text("Live")
    expect(page.get_by_role("alert")).to_have_count(0)
    page.clock.set_fixed_time(time.time() + 900)
    expect(page.get_by_role("alert")).to_contain_text("overdue")


def town(counted):
    """A district of 1,000 meters, one of 40 that all report, and the system."""

    def statement(name, counted, size):
        published = {"status": "published", "wh": 1000, "blinding": "00" * 32}
        outcome = published if counted >= 50 else {"status": "refused", "reason": "too_few_meters"}
        counts = {"counted": counted, "enrolled": size}
        return {"district": name, "outcome": outcome, "list": [], **counts}

    return [statement("City", counted, 1000), statement("Hamlet", 40, 40), statement(None, counted, 1040)]


@pytest.mark.parametrize(
    ("counted", "alarm"),
    [
        (0, "3.8% of meters.*1 district refused for want of readings: City. "),
        (400, "Under half the meters counted in City"),
        (895, "89.9% of meters"),
        (896, None),
    ],
)
def test_an_outage_raises_an_alarm_and_a_small_district_does_not(page, committee, counted, alarm):
    stand_in(page, committee, at_interval_100(), dict.fromkeys(range(7), 100), {}, town(counted))
    expect(page.locator("header .state")).to_have_text("Readings missing" if alarm else "Live")
    expect(page.get_by_role("alert")).to_have_text([re.compile(alarm, re.DOTALL)] if alarm else [])
    expect(page.locator(".refusals li")).to_contain_text(["Readings missing"] * (counted == 0) + ["Too small"])
    page.evaluate("location.hash = 'interval=99'")
    expect(page.locator("header .state")).to_contain_text("Not the latest")


def test_days_and_their_downloads_are_those_of_the_api(browser, past):
    page, zone = browser.new_page(timezone_id="Europe/Amsterdam"), "Europe/Amsterdam"
    errors = []
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(f"{past.page}/#district=District 002")
    page.get_by_role("group", name="Whose energy").get_by_text("District 002").click()
    # The clocks went back on the last Sunday of October, and one day in three has an outage.
    october = date((date.today() - timedelta(days=310)).year, 10, 31)
    sunday = october - timedelta(days=october.isoweekday() % 7)
    first, last, after = (str(sunday + timedelta(days=offset)) for offset in (-1, 1, 2))
    page.get_by_label("Last day").fill(last)
    page.get_by_label("First day").fill(first)
    expect(page.locator(".days")).to_contain_text("Verified here: 292 of 292 intervals")
    expect(page.locator(".days .incomplete")).to_have_text([re.compile("8 refused")])

    query = {"district": "District 002", "from": first, "to": after, "tz": zone}
    for button, path in (("Days as CSV", "energy"), ("Intervals as CSV", "totals")):
        with page.expect_download() as download:
            page.get_by_role("button", name=button).click()
        served = requests.get(f"{past.page}/v1/{path}.csv", query, timeout=60).text
        # The page saves only what is signed, so it leaves out the estimate and its margin.
        signed = re.sub(r",[^,\n]*,[^,\n]*$", "", served, flags=re.MULTILINE) if path == "totals" else served
        assert download.value.path().read_text() == signed
    page.close()
    assert not errors


def test_each_token_goes_to_its_own_operator_alone(page, committee):
    shown_to = set()

    def gate(route):
        node, token = route.request.url.split("/v1/")[0], route.request.headers.get("authorization")
        shown_to.add((committee.urls.index(node) + 1, token))
        if token == f"Bearer secret-{committee.urls.index(node) + 1}":
            return route.fulfill(response=route.fetch(headers={"origin": committee.page}))
        route.fulfill(status=401, json={}, headers={"Access-Control-Allow-Origin": "*"})

    page.route(re.compile("/v1/(?!committee|epochs)"), gate)
    page.goto(committee.page)
    expect(page.get_by_role("alert")).to_contain_text("7 operators will not answer")
    page.get_by_role("button", name="Tokens").click()
    for operator in (1, 2, 3):
        page.locator(".tokens input").nth(operator - 1).fill(f"secret-{operator}")
    page.get_by_role("button", name="Save").click()
    assert_shows_what_was_signed(page, committee)
    page.reload()
    expect(page.locator("header .state")).to_have_text("Live")
    expect(page.locator("[data-operator='4']")).to_contain_text("Wants a token")
    assert {each for each in shown_to if each[1]} == {(each, f"Bearer secret-{each}") for each in (1, 2, 3)}


def test_totals_under_retired_keys_are_never_live(page, committee):
    old, latest, handovers = at_interval_100(), {0: 100, 1: 100}, {}
    stand_in(page, committee, old, latest, handovers)
    expect(page.get_by_role("alert")).to_contain_text("has the word of 2")
    latest[2], handovers[2] = 16, old.hand_over(old.strangers(), 5)
    expect(page.get_by_role("alert")).to_contain_text("had been replaced")


def test_any_web_server_can_host_the_page_and_no_link_unpins_it(page, committee, tmp_path):
    subprocess.run([GRIDSUM, "page", "--committee", committee.file, "--out", tmp_path / "grid"], check=True)
    server = ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://{LAN_HOST}:{server.server_port}/grid/"
    page.goto(url)
    assert_shows_what_was_signed(page, committee)
    page.goto(f"{url}?fingerprint={'0' * 64}&node={committee.urls[0]}")
    expect(page.get_by_role("alert")).to_contain_text("No committee to trust")
    server.shutdown()


def test_districts_and_the_past_are_reached_by_keyboard_on_a_narrow_screen(page, committee):
    committee.publication(2)
    page.set_viewport_size({"width": 360, "height": 740})
    page.goto(committee.page)
    title = page.locator("#district-title")
    expect(title).to_contain_text("Ashford")
    page.get_by_role("listbox").press("ArrowDown")
    expect(title).not_to_contain_text("Ashford")

    page.get_by_role("searchbox").press_sequentially("redd")
    expect(title).to_contain_text("Reddale")
    latest = shown(page)[0]
    page.get_by_role("slider").press("Home")
    earlier = re.compile(f"^({'|'.join(map(str, range(latest)))})$")
    expect(page.locator(".system")).to_have_attribute("data-interval", earlier)
    first = shown(page)[0]
    signed = requests.get(f"{committee.urls[0]}/v1/intervals/{first}/total?district=Reddale", timeout=60).json()
    expect(page.locator(".district data")).to_have_attribute("value", str(signed["statement"]["outcome"]["wh"]))

    page.get_by_role("button", name="Table").press("Enter")
    expect(page.locator(".districts tbody tr")).to_have_count(1)
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")


def test_the_verifier_agrees_with_the_vectors_and_refuses_each_forgery(page, committee):
    vectors = {name: vector(name) for name in ["committee", "publication", "amendments", "evidence", "cover"]}
    page.goto(f"{committee.urls[0]}/healthz")
    assert page.evaluate((ROOT / "tests/page_proofs.js").read_text(), vectors) == []


def test_totals_stay_exact_while_a_visitor_crashes_two_aggregators_and_makes_them_lie(page, tmp_path):
    with run_demo(tmp_path) as demo:
        page.goto(demo.page)
        page.get_by_role("button", name="Crash 6 and 7").click()
        expect(page.locator(".aggregators")).to_contain_text("5 of 7 up ·")
        await_next_interval(page)
        expect(page.locator(".system .facts")).to_contain_text("exact")

        # The lying lasts only three intervals, which must not be spent on starting up.
        expect(page.locator(".aggregators")).to_contain_text("7 of 7 up ·")
        page.get_by_role("button", name="Make them lie").click()
        victims = page.locator("[data-operator='6'], [data-operator='7']")
        expect(victims.get_by_text("Caught lying")).not_to_have_count(0)
        expect(page.locator(".liars li").first).to_contain_text(re.compile(r"[67]\s*(Told|Signed).* on \w+ \d+ Jun"))
        with page.expect_download() as proof:
            page.get_by_role("button", name="Save the proof").first.click()
        assert re.search('"accused":"operator [67]"', proof.value.path().read_text())
        await_next_interval(page)
        expect(page.locator(".system .facts")).to_contain_text("exact")
        expect(page.locator(".score")).to_have_text(re.compile(r"^(\d+) of \1 totals exact$"))
        expect(page.locator("[data-operator]:nth-child(-n+5) .bad")).to_have_count(0)
