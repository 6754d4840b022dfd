"""The control-room page beside operators who lie in what they serve it. All seven are small servers of the test's."""

import gzip
import json
import threading
import time
from collections import Counter
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from gridsum import group
from gridsum.encoding import VERSION, sequence, u8, u32, u64
from gridsum.hashing import digest, merkle_root
from gridsum.totals import Statement
from playwright.sync_api import expect
from python.support import DENIAL, Cabal, vector
from test_page import at_interval_100, town

HONEST, LIARS = range(1, 6), (6, 7)
# Notes the heading of every alarm that is ever shown, and the length of everything that is parsed.
WATCH = """{
  [window.alarms, window.parsed] = [new Set(), []];
  const note = () => document.querySelectorAll("[role=alert] h2").forEach((it) => alarms.add(it.textContent));
  new MutationObserver(note).observe(document, { childList: true, subtree: true });
  const { parse } = JSON;
  JSON.parse = (text, reviver) => (parsed.push(text.length), parse(text, reviver));
}"""


class Operators:
    """Each gives the answers that it has in `answers`, by path. One that has none is jammed."""

    def __init__(self, page, url):
        self.page, self.url = page, url
        self.answers, self.delay_s, self.asked = {operator: {} for operator in range(1, 8)}, {}, Counter()
        self.schedule = at_interval_100().file["terms"]["schedule"]
        self.servers = [self._serve(operator) for operator in range(1, 8)]
        self.first = Cabal(**self.terms())

    def terms(self, servers=None):
        members = vector("committee")["file"]["terms"]["members"]
        for member, server in zip(members, servers or self.servers, strict=True):
            member["workers"][0]["url"] = f"http://127.0.0.1:{server.server_port}"
        return {"members": members, "schedule": self.schedule}

    def give(self, operators, answers):
        for operator in operators:
            self.answers[operator] |= answers

    def open(self):
        self.page.route("**/config.json", lambda route: route.fulfill(json={"committee": self.first.file}))
        self.page.add_init_script(WATCH)
        self.page.goto(self.url)

    def until_asked(self, operator, path, times):
        deadline = time.monotonic() + 300
        while self.asked[operator, path] < times:
            assert time.monotonic() < deadline
            self.page.wait_for_timeout(100)

    def accusations(self):
        return [alarm for alarm in self.page.evaluate("[...alarms]") if "Tampering" in alarm]

    def _serve(self, operator):
        outer = self

        class Mirror(BaseHTTPRequestHandler):
            def do_GET(self):
                path, _, query = self.path.removeprefix("/v1/").partition("?")
                time.sleep(outer.delay_s.get(operator, 0))
                body = outer.answers[operator].get(path)
                if path == "evidence" and body and query:
                    body = [each for each in body if query == f"interval={each['interval']}"]
                self.send_response(200 if body is not None else 404 if outer.answers[operator] else 503)
                self.send_header("Access-Control-Allow-Origin", "*")
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Encoding", "gzip")
                self.end_headers()
                body = DENIAL if body is None else body
                with suppress(OSError):
                    self.wfile.write(gzip.compress(json.dumps(body, separators=(",", ":")).encode(), 1))
                outer.asked[operator, path] += 1

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Mirror)
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        return server


@pytest.fixture
def operators(page, past):
    operators = Operators(page, past.page)
    yield operators
    for server in operators.servers:
        server.shutdown()


def totals(cabal, interval, counted=1000):
    """The answers of an operator whose latest interval this is."""
    *districts, system = statements = town(counted)
    publication = cabal.publish(statements, interval=interval)
    path = [merkle_root(Statement.parse(each).leaf for each in districts).hex()]
    total = {"statement": system, "position": 2, "path": path, "signed": publication["signed"]}
    status = {"next": interval + 1, "now_ms": int(time.time() * 1000), "intervals": [], "peers": []}
    return {"status": status, f"intervals/{interval}": publication, f"intervals/{interval}/total": total}


def accusation(kind, operator, interval, proof):
    return {"kind": kind, "interval": interval, "accused": f"operator {operator}", "proof": (u8(VERSION) + proof).hex()}


def fork(cabal, operator, interval):
    def link(body):
        batch = cabal.fingerprint + bytes(32) + u64(interval) + bytes(2) + u8(operator) + u32(0) * 2 + bytes(32) + body
        return batch + cabal.keys[operator - 1].sign(digest("batch", batch)).signature

    return accusation("fork", operator, interval, u8(0) + link(bytes(32)) + link(bytes([1] * 32)))


def bad_sums(cabal, operator, interval, districts, fitting=0):
    """So many of the first shares fit their commitments, and the rest do not."""
    basis = cabal.fingerprint + u64(interval) + sequence([sequence([group.commit(1, 1)])] * districts)
    shares = [2 * (1).to_bytes(32, "little")] * fitting + [bytes(64)] * (districts - fitting)
    sums = u8(operator) + digest("basis", basis) + sequence(shares)
    signature = cabal.keys[operator - 1].sign(digest("sums", sums)).signature
    return accusation("bad_sums", operator, interval, u8(1) + basis + sums + signature)


def expect_caught(page, text):
    """A page that is wrong says so in an alarm, or has asked for all that it will."""
    expect(page.locator("#liars-title")).to_contain_text(text, timeout=120_000)


@pytest.mark.parametrize("label", [100, 2**40])
def test_a_liars_proof_against_itself_does_not_silence_the_alarms(page, operators, label):
    """No date can be made of the interval that the proof is about."""
    operators.give(range(1, 8), totals(operators.first, 100))
    operators.give([7], {"evidence": [fork(operators.first, 7, 2**40) | {"interval": label}]})
    operators.open()
    expect(page.locator("header .state")).to_have_text("Live")
    operators.until_asked(7, "evidence", 1)
    page.wait_for_timeout(1000)
    page.clock.set_fixed_time(time.time() + 900)
    expect(page.get_by_role("alert").filter(has_text="overdue")).to_have_count(1, timeout=120_000)


def test_a_liars_old_totals_neither_hide_the_proof_against_it_nor_frame_the_honest(page, operators):
    old = operators.first
    new = old.successor(**operators.terms())
    # The handover holds from interval 17. Interval 3's totals are genuine, and anyone can have kept them.
    operators.give(HONEST, totals(new, 100) | {"epochs/1": old.hand_over(new, 5), "evidence": [fork(new, 7, 50)]})
    operators.give([7], totals(old, 3))
    operators.delay_s = dict.fromkeys(HONEST, 0.3)
    operators.open()
    expect(page.locator("header .state")).to_have_text("Live")
    assert operators.accusations() == []
    expect_caught(page, "1 operator")


def test_neither_cheating_meters_nor_a_liars_own_proofs_push_out_the_proof_against_another(page, operators):
    """The page does not check proofs against meters. A node keeps up to 64 of them for an interval."""
    cabal = operators.first
    cheats = [{"kind": "two_readings", "accused": f"meter {meter}", "proof": "00" * 300} for meter in range(6)]
    later = [each | {"interval": interval} for interval in range(11, 101) for each in cheats]
    operators.give(range(1, 8), totals(cabal, 100))
    operators.give([1], {"evidence": [fork(cabal, 6, 10), *later]})
    operators.give([7], {"evidence": [fork(cabal, 7, interval) for interval in range(101)]})
    operators.open()
    expect_caught(page, "2 operators")


def test_a_long_day_of_true_evidence_raises_no_alarm_against_whoever_serves_it(page, operators):
    day = [bad_sums(operators.first, liar, interval, 900) for interval in range(5, 101) for liar in LIARS]
    operators.give(HONEST, totals(operators.first, 100))
    operators.give([1], {"evidence": day})
    operators.open()
    expect(page.locator("#liars-title", has_text="2 operators").or_(page.get_by_role("alert")).first).to_be_visible()
    assert operators.accusations() == []


@pytest.mark.parametrize("path", ["status", "intervals/100/total", "epochs/1", "intervals/101"])
def test_a_liars_long_answers_are_not_parsed_again_and_again(page, operators, path):
    """Only whole publications may be this long, and after a useless one its sender's are not read for a minute."""
    operators.give(range(1, 8), totals(operators.first, 100))
    if path == "intervals/101":
        operators.give([7], {"status": operators.answers[7]["status"] | {"next": 102}})
    operators.give([7], {path: {"long": 10**15, "junk": "0" * 2**21}})
    operators.open()
    operators.until_asked(7, path, 3)
    assert sum(length > 2**20 for length in page.evaluate("parsed")) <= (path == "intervals/101")


def test_a_publication_of_millions_of_values_is_not_parsed(page, operators):
    operators.give(range(1, 8), totals(operators.first, 100))
    operators.give([7], {"status": operators.answers[7]["status"] | {"next": 102}, "intervals/101": [0] * 2**21})
    operators.open()
    expect(page.get_by_role("alert")).to_contain_text("endless")
    assert max(page.evaluate("parsed")) < 2**20


def test_long_evidence_is_checked_in_steps_or_not_at_all(page, operators):
    operators.open()
    count_steps = """async ([file, proof]) => {
      const { Committee, CommitteeChain } = await import("/app/proof/committee.js");
      const { stepsToVerify } = await import("/app/proof/evidence.js");
      try {
        return [...stepsToVerify(new CommitteeChain(new Committee(file)), proof)].length;
      } catch (error) {
        return error.message;
      }
    }"""
    proofs = [bad_sums(operators.first, 7, 100, count, count - 1)["proof"] for count in (320, 20_000)]
    assert [page.evaluate(count_steps, [operators.first.file, proof]) for proof in proofs] == [11, "it is malformed"]


@pytest.mark.parametrize("is_jammed", [False, True])
def test_a_rival_handover_under_retired_keys_is_not_followed(page, operators, is_jammed):
    """Every address of the rival committee is a liar's, and its totals count 777 meters."""
    old = operators.first
    new, rival = old.successor(**operators.terms()), old.successor(**operators.terms([operators.servers[6]] * 7))
    operators.give(LIARS, totals(rival, 100, counted=777) | {"epochs/1": old.hand_over(rival, 5)})
    operators.give([] if is_jammed else HONEST, totals(new, 100) | {"epochs/1": old.hand_over(new, 5)})
    operators.delay_s = dict.fromkeys(HONEST, 0.5)
    operators.open()
    if is_jammed:
        operators.until_asked(7, "status", 4)
        expect(page.locator(".system data")).to_have_count(0, timeout=1000)
    else:
        expect(page.locator("header .state")).to_have_text("Live")
        assert "777" not in page.locator(".system").text_content()
