"""Other people's CoAP clients deliver a reading to a real committee, and bring back acks that verify."""

import asyncio
import importlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import aiocoap
import pytest
from conftest import run_demo
from programs import GRIDSUM, GRIDSUM_METER, PATIENCE_S, ROOT, attempt, run, started

OPERATORS = range(1, 8)
#: Operators take reports from this long before the close.
EARLY_S = 5
#: Longer than a server holds a request, and than a CoAP client waits before it sends again.
STALL_S = 4
#: The second byte of a response that is a notice or a hint.
NOTICES = (1, 2)


def libcoap(uri, request, response):
    run("coap-client-notls", "-m", "post", "-f", request, "-o", response, "-B", "60", uri)


def python_aiocoap(uri, request, response):
    async def post():
        client = await aiocoap.Context.create_client_context()
        try:
            message = aiocoap.Message(code=aiocoap.POST, uri=uri, payload=request.read_bytes())
            return await client.request(message).response
        finally:
            await client.shutdown()

    answer = asyncio.run(post())
    assert answer.code == aiocoap.CHANGED
    response.write_bytes(answer.payload)


def aiocoap_observing(uri, request, response):
    async def observe():
        client = await aiocoap.Context.create_client_context()
        try:
            payload = request.read_bytes()
            asked = client.request(
                aiocoap.Message(code=aiocoap.FETCH, uri=uri, payload=payload, observe=0, content_format=42)
            )
            notice = await asked.response
            assert notice.code == aiocoap.CONTENT and notice.payload[1] in NOTICES
            return await anext(aiter(asked.observation))
        finally:
            await client.shutdown()

    response.write_bytes(asyncio.run(asyncio.wait_for(observe(), PATIENCE_S)).payload)


def libcoap_observing(uri, request, response):
    """It writes one payload after another, and listens for as long as it is told to."""
    heard = response.with_suffix(".heard")
    command = ["coap-client-notls", "-m", "fetch", "-t", "42", "-s", "60", "-f", request, "-o", heard, uri]
    with subprocess.Popen(command) as client:
        # A notice has 13 bytes, and a hint 5.
        while not (heard.exists() and heard.stat().st_size > 13):
            assert client.poll() is None
            time.sleep(0.1)
        client.kill()
    payloads = heard.read_bytes()
    response.write_bytes(payloads[{1: 13, 2: 5}[payloads[1]] :])


class Meter:
    """The demo's spare meter, in an interval whose cutoff is still 6 s away or more."""

    def __init__(self, committee, folder):
        self.committee, self.folder, self.home = committee, folder, committee.file.with_name("meter")
        schedule = tomllib.loads(committee.file.read_text())["terms"]["schedule"]
        first_s, interval_s = schedule["first_close_ms"] / 1000 - EARLY_S, schedule["interval_ms"] / 1000
        spare_s = EARLY_S + schedule["cutoff_ms"] / 1000 - 6
        self.interval = int((time.time() - first_s - spare_s) // interval_s) + 1
        time.sleep(max(0, first_s + self.interval * interval_s + 0.2 - time.time()))

    def run(self, verb, *arguments):
        common = ["--dir", self.home, "--committee", self.committee.file, "--interval", self.interval]
        return attempt(GRIDSUM_METER, verb, *map(str, [*common, *arguments]))

    def request(self, name, *options):
        """Returns the operator's address if it is for one, the request's file, and a file for the response."""
        request, response = (self.folder / f"{name}.{kind}" for kind in ("request", "response"))
        made = self.run("request", "--out", request, *options)
        assert made.returncode == 0, made.stderr
        response.unlink(missing_ok=True)
        return made.stdout.strip(), request, response

    def deliver(self, post, operator=None, gateway=None, relay=False):
        """Sends the report, and polls until a response is signed. Returns the file that holds it."""
        target, reading = ["--operator", operator] * bool(operator) + ["--relay"] * relay, ["--wh", 420]
        deadline, answers = time.monotonic() + PATIENCE_S, []
        # One poll is made even if the first answer is final, so that both kinds of request are always tried.
        while len(answers) < 2 or "signed by" not in answers[-1]:
            assert time.monotonic() < deadline, answers[-1]
            uri, request, response = self.request(operator, *target, *reading)
            post(gateway or uri, request, response)
            answers.append(self.run("response", response).stdout)
            reading = ["--wh", 420] if re.search("send it again|busy", answers[-1]) else []
            time.sleep(0.3)
        return response

    def assert_saved(self, responses):
        """Returns the operators whose acks verified."""
        verified = self.run("response", *responses)
        assert verified.returncode == 0, verified.stdout
        receipt = self.home / f"receipts/{self.interval}.json"
        audit = [GRIDSUM, "audit", "--committee", self.committee.file, "--wait", "180", "--receipt", receipt, "--json"]
        assert [it["outcome"] for it in json.loads(run(*audit))["receipts"]] == ["saved"]
        return {int(number) for number in re.findall(r"saved, signed by operator (\d+)", verified.stdout)}


@pytest.fixture(scope="module")
def gateway(committee):
    with run_gateway(committee) as uri:
        yield uri


@contextmanager
def run_gateway(committee, *options):
    command = [GRIDSUM, "gateway", "--committee", committee.file, "--listen", "127.0.0.1:0", *options]
    with started(*command, ended_by=signal.SIGTERM, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        address = next(found for line in process.stdout if (found := re.search(r"listening on http://(\S+)", line)))
        yield f"coap://{address[1]}/r"


@pytest.mark.parametrize("post", [libcoap, python_aiocoap])
def test_a_report_goes_to_each_operator_and_brings_its_ack(committee, tmp_path, post):
    meter = Meter(committee, tmp_path)
    with ThreadPoolExecutor(len(OPERATORS)) as pool:
        responses = list(pool.map(lambda operator: meter.deliver(post, operator), OPERATORS))
    assert meter.run("response", *responses[:4]).returncode == 3
    assert meter.assert_saved(responses) == set(OPERATORS)

    forged = bytearray(responses[4].read_bytes())
    forged[-40] ^= 1
    responses[4].write_bytes(forged)
    assert meter.run("response", *responses[:5]).returncode == 3


@pytest.mark.parametrize("post", [libcoap, python_aiocoap])
def test_a_parcel_goes_to_a_gateway_and_brings_its_receipt(committee, gateway, tmp_path, post):
    meter = Meter(committee, tmp_path)
    assert len(meter.assert_saved([meter.deliver(post, gateway=gateway)])) == 5


def test_a_polling_head_end_carries_a_report_and_its_receipt_past_broken_meters(committee, gateway, tmp_path):
    mailboxes = silent, garbled, good = [tmp_path / name for name in ("silent", "garbled", "good")]
    for mailbox in mailboxes:
        mailbox.mkdir()
    (garbled / "request").write_bytes(bytes(400))
    meter = Meter(committee, tmp_path)
    assert meter.run("request", "--wh", 420, "--out", good / "request").returncode == 0
    command = [sys.executable, ROOT / "examples/head_end.py", gateway, *mailboxes]
    swept = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=True)
    assert "1 of 3 meters" in swept.stdout and str(silent) in swept.stderr and str(garbled) in swept.stderr
    assert len(meter.assert_saved([good / "response"])) == 5


def test_a_dlms_head_end_shows_its_token_and_stops_if_it_is_refused(committee, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "examples")
    post, token = importlib.import_module("dlms_head_end").post, tmp_path / "token"
    client = subprocess.check_output([GRIDSUM, "token", "head-end", "--may-upload", "--out", token], text=True)
    (tmp_path / "gateway.toml").write_text(f"[access]\nanonymous_uploads = false\n{client}")
    with run_gateway(committee, "--config", tmp_path / "gateway.toml") as uri:
        url, no_requests = f"http://{urlsplit(uri).netloc}", [b"\4"]
        assert post(url, no_requests, token.read_text().strip()) == no_requests
        with pytest.raises(SystemExit, match="--token-file"):
            post(url, no_requests)


def test_a_head_end_does_not_give_up_on_a_gateway_that_is_down(tmp_path):
    (tmp_path / "request").write_bytes(bytes(400))
    with socket.socket(type=socket.SOCK_DGRAM) as closed:
        closed.bind(("127.0.0.1", 0))
        # It is a closed port to all but itself.
        closed.connect(closed.getsockname())
        url = f"coap://127.0.0.1:{closed.getsockname()[1]}/r"
        with pytest.raises(subprocess.TimeoutExpired):
            subprocess.run([sys.executable, ROOT / "examples/head_end.py", url, tmp_path], timeout=5, check=False)


def test_a_head_end_repeats_a_request_that_was_lost(committee, gateway, tmp_path):
    meter, target = Meter(committee, tmp_path), urlsplit(gateway)
    assert meter.run("request", "--wh", 420, "--out", tmp_path / "request").returncode == 0
    with socket.socket(type=socket.SOCK_DGRAM) as path:
        path.bind(("127.0.0.1", 0))
        path.settimeout(PATIENCE_S)
        url = f"coap://127.0.0.1:{path.getsockname()[1]}{target.path}"
        with subprocess.Popen([sys.executable, ROOT / "examples/head_end.py", url, tmp_path]) as sweep:
            _lost, head_end = path.recvfrom(2048)
            path.settimeout(0.2)
            while sweep.poll() is None:
                with suppress(TimeoutError):
                    datagram, sender = path.recvfrom(2048)
                    path.sendto(datagram, (target.hostname, target.port) if sender == head_end else head_end)
    assert len(meter.assert_saved([tmp_path / "response"])) == 5


def test_a_parcel_goes_to_a_relay_and_brings_its_receipt(committee, tmp_path):
    meter = Meter(committee, tmp_path)
    assert len(meter.assert_saved([meter.deliver(python_aiocoap, operator=3, relay=True)])) == 5


@pytest.fixture(scope="module")
def own_committee(tmp_path_factory):
    with run_demo(tmp_path_factory.mktemp("stalled")) as live:
        yield live


@contextmanager
def three_nodes_paused(committee):
    """The last three, which leaves no quorum."""
    nodes = {}
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            words = file.read_text().split("\0")
            if (
                words[-3:-2] == ["--config"]
                and "mirror" not in words
                and Path(words[-2]).is_relative_to(committee.file.parent)
            ):
                nodes[words[-2]] = int(file.parent.name)
    assert len(nodes) == len(OPERATORS)
    with ExitStack() as stack:
        for _, pid in sorted(nodes.items())[-3:]:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        yield


@pytest.mark.parametrize(
    "clients", [(python_aiocoap, libcoap), (aiocoap_observing, libcoap_observing)], ids=["post", "observe"]
)
def test_a_slow_receipt_comes_from_one_request_and_no_poll(own_committee, tmp_path, clients):
    """Each client asks a relay and a gateway of its own."""
    with ExitStack() as stack, ThreadPoolExecutor(2 * len(clients)) as pool:
        gateways = [stack.enter_context(run_gateway(own_committee)) for _ in clients]
        meter, exchanges = Meter(own_committee, tmp_path), []
        for number, (client, gateway) in enumerate(zip(clients, gateways, strict=True), 1):
            exchanges.append((client, *meter.request(f"relay{number}", "--wh", 420, "--operator", number, "--relay")))
            exchanges.append((client, gateway, *meter.request(f"gateway{number}", "--wh", 420)[1:]))
        with three_nodes_paused(own_committee):
            calls = [pool.submit(*exchange) for exchange in exchanges]
            time.sleep(STALL_S)
            assert not [call.result() for call in calls if call.done()]
        for call in calls:
            call.result()
    for *_, response in exchanges:
        assert len(meter.assert_saved([response])) == 5
