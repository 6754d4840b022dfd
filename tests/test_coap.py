"""Other people's CoAP clients deliver a reading to a real committee, and bring back acks that verify."""

import asyncio
import json
import re
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import aiocoap
import pytest
from conftest import GRIDSUM, GRIDSUM_METER, PATIENCE_S

OPERATORS = range(1, 8)
#: Operators take reports from this long before the close.
EARLY_S = 5


def libcoap(uri, request, response):
    command = ["coap-client-notls", "-m", "post", "-f", request, "-o", response, "-B", "60", uri]
    subprocess.run(command, check=True, timeout=PATIENCE_S)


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
        command = [str(word) for word in [GRIDSUM_METER, verb, *common, *arguments]]
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)

    def deliver(self, post, operator=None, gateway=None):
        """Sends the report, and polls until a response is signed. Returns the file that holds it."""
        request, response = (self.folder / f"{operator}.{kind}" for kind in ("request", "response"))
        target, reading = ["--operator", operator] if operator else [], ["--wh", 420]
        deadline, answers = time.monotonic() + PATIENCE_S, []
        # One poll is made even if the first answer is final, so that both kinds of request are always tried.
        while len(answers) < 2 or "signed by" not in answers[-1]:
            assert time.monotonic() < deadline, answers[-1]
            made = self.run("request", "--out", request, *target, *reading)
            assert made.returncode == 0, made.stderr
            response.unlink(missing_ok=True)
            post(gateway or made.stdout.strip(), request, response)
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
        audited = subprocess.run(audit, capture_output=True, text=True, timeout=PATIENCE_S, check=True)
        assert [it["outcome"] for it in json.loads(audited.stdout)["receipts"]] == ["saved"]
        return {int(number) for number in re.findall(r"saved, signed by operator (\d+)", verified.stdout)}


@pytest.fixture(scope="module")
def gateway(committee):
    command = [GRIDSUM, "gateway", "--committee", committee.file, "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            address = next(found for line in process.stdout if (found := re.search(r"listening on http://(\S+)", line)))
            yield f"coap://{address[1]}/r"
        finally:
            process.terminate()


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
