"""From a real Home Assistant to a verified total and back, by the guides' own commands.

scripts/home-assistant runs it.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

from server import EXPORT_WH_PER_S, IMPORT_WH_PER_S

HERE = Path(__file__).resolve().parent
INTERVAL_S = 10
OPERATORS = range(1, 5)
METERS = {"healthy": 101, "hanging": 102, "coarse": 103}
PATIENCE_S = 300
processes = []


def main():
    folder = Path(tempfile.mkdtemp())
    os.chdir(folder)
    os.environ.update(GRIDSUM_COMMITTEE="committee.toml", GRIDSUM_CA="authorities.pem")
    print(f"The logs are in {folder}, which is kept if anything fails.")
    try:
        trial(folder)
    finally:
        for process in processes:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    shutil.rmtree(folder)


def trial(folder):
    enrol, play = (block for block in blocks("start.md", "sh") if "for home in" in block)
    run(enrol)
    for name, number in METERS.items():
        run(f"gridsum-meter init --dir {name} --meter {number} --district North >>meters.csv")
    first_close = start_committee()
    start(play + "wait", "homes")
    url = start_home_assistant(folder)
    (options,) = re.findall(r"^SOURCE=(.*)", blocks("home-assistant.md", "sh")[0], re.M)
    options = re.sub(r"http://\S+", url, options).replace("/etc/gridsum/home-assistant.token", "config/token")
    for name in METERS:
        own = options.replace(" sensor.meter_", f" sensor.{name}_")
        if name == "hanging":
            own += " --alive-sensor sensor.hanging_timestamp"
        start(f"gridsum-meter run --dir {name} {own} --tolerance 3", name)

    # The sensors hang from the middle of one interval to the middle of the next but one, as a dongle might.
    wait_for(lambda: "saved" in log("hanging"), "a first reading")
    hung = int(time.time() - first_close) // INTERVAL_S + 2
    for interval, act in ((hung, Path.touch), (hung + 2, Path.unlink)):
        time.sleep(first_close + (interval - 0.5) * INTERVAL_S - time.time())
        act(folder / "config/hang")
    for interval in range(hung - 1, hung + 5):
        check_total(interval, ["healthy"] if hung <= interval <= hung + 2 else ["healthy", "hanging"])
    assert "the sensors are stale" in log("hanging")
    assert "signs of life from sensor.healthy_timestamp" in log("healthy")
    assert "is too coarse" in log("coarse")
    assert "no readings are made" not in log("healthy")

    wait_for(lambda: dashboard(url).isdigit(), "a total on the dashboard")
    shown = int(dashboard(url))
    latest = json.loads(run("gridsum totals --json"))["interval"]
    assert shown in [total(interval)["net_wh"] for interval in range(hung, latest + 1)]
    print(f"The dashboard shows {shown} Wh, which is a verified total.")
    for process in processes[: 2 * len(OPERATORS)]:
        os.killpg(process.pid, signal.SIGSTOP)
    wait_for(lambda: dashboard(url) == "unknown", "the dashboard to drop a stale total")
    print("Once the operators have stopped, it shows none.")


def check_total(interval, expected):
    """The rehearsal's homes use exactly 1 Wh a second, so the rest of a total is what came from Home Assistant."""
    row = total(interval)
    outcome = re.compile(rf"interval {interval}: saved")
    wait_for(lambda: all(outcome.search(log(name)) for name in expected), f"interval {interval} from {expected}")
    assert [name for name in METERS if f"interval {interval}:" in log(name)] == expected
    wh = row["net_wh"] - (row["counted_meters"] - len(expected)) * INTERVAL_S
    true_wh = len(expected) * (IMPORT_WH_PER_S - EXPORT_WH_PER_S) * INTERVAL_S
    print(f"Interval {interval}: {wh} Wh for a true {true_wh}, from {' and '.join(expected)}.")
    # Each of a reading's two samples may be a poll late.
    assert abs(wh - true_wh) <= true_wh * 0.2


def total(interval):
    return json.loads(run(f"gridsum totals --json --district North --interval {interval} --wait 200"))["totals"][0]


def start_committee():
    """Holds a ceremony by files, starts the nodes and their mirrors, and returns the first close."""
    for n in OPERATORS:
        addresses = f"--url https://127.0.0.1:{free_port()} --peer-address 127.0.0.1:{free_port()}"
        addresses += f" --upload-url https://127.0.0.1:{free_port()}"
        addresses += f" --authority tls{n}/ca.pem"
        run(f"gridsum certificate --host 127.0.0.1 --out $PWD/tls{n} >tls{n}.toml")
        run(f"gridsum ceremony card --exchange epoch0 --dir operator{n} --name Operator{n} {addresses}")
    first_close = (int(time.time()) // INTERVAL_S + 2) * INTERVAL_S
    terms = f"{datetime.fromtimestamp(first_close, UTC):%FT%TZ} --interval {INTERVAL_S}s --cutoff 8s --window 2s"
    run("gridsum key utility utility.key")
    plan = run(
        f"gridsum ceremony plan --exchange epoch0 --utility-key utility.key --meters meters.csv --first-close {terms}"
    )
    fingerprint = re.search(r"(?i)fingerprint\D*?([0-9a-f]{64})", plan)[1]
    for step in (f"contribute --fingerprint {fingerprint} --register meters.csv", "sign", "finish --no-anchor"):
        for n in OPERATORS:
            run(f"gridsum ceremony {step} --exchange epoch0 --dir operator{n}")
    shutil.copy("operator1/committee.toml", ".")
    for n in OPERATORS:
        run(f"cat tls{n}.toml >>operator{n}/node.toml")
        settings = f"GRIDSUM_NODE_THREADS=2 RUNTIME_DIRECTORY=run/operator{n}"
        start(f"{settings} gridsum node --config operator{n}/node.toml", f"operator{n}")
        start(f"gridsum mirror --config operator{n}/node.toml", f"mirror{n}")
    run("cat tls*/ca.pem >authorities.pem")
    return first_close


def start_home_assistant(folder):
    config, port = folder / "config", free_port()
    run("mkdir -p config/gridsum && cp committee.toml authorities.pem config/gridsum/")
    (config / "gridsum/gridsum").symlink_to(shutil.which("gridsum"))
    (yaml,) = blocks("home-assistant.md", "yaml")
    (config / "configuration.yaml").write_text(yaml.replace("/config", str(config)).replace(": 60", ": 5"))
    start(f"env -u GRIDSUM_CA {sys.executable} {HERE / 'server.py'} {config} {port}", "home-assistant")
    wait_for((config / "token").exists, "Home Assistant")
    return f"http://127.0.0.1:{port}"


def dashboard(url):
    headers = {"Authorization": f"Bearer {Path('config/token').read_text().strip()}"}
    with urllib.request.urlopen(
        urllib.request.Request(f"{url}/api/states/sensor.community_energy", None, headers)
    ) as it:
        return json.load(it)["state"]


def blocks(guide, language):
    return re.findall(rf"^```{language}\n(.*?)^```", (HERE.parents[1] / "docs" / guide).read_text(), re.M | re.S)


def run(script):
    done = subprocess.run(["bash", "-ec", script], capture_output=True, text=True, check=False)
    assert done.returncode == 0, f"{script}\n{done.stdout}{done.stderr}"
    return done.stdout


def start(script, name):
    with Path(f"{name}.log").open("w") as output:
        command = ["bash", "-c", script]
        processes.append(subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True))


def log(name):
    return Path(f"{name}.log").read_text()


def wait_for(condition, what):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.2)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


if __name__ == "__main__":
    main()
