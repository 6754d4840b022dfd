"""A deployment made with the public commands, on loopback. The scripts in this folder share it.

Each script exits with 1 if its bug shows, with 0 if not, and with 2 if the set-up failed.
A script moves into a network namespace of its own, which needs root or user namespaces. Set KEEP=1 to keep its folder.
"""

import datetime
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

BIN = os.path.abspath(os.environ.get("BIN", "target/release"))
GRIDSUM, METER = BIN + "/gridsum", BIN + "/gridsum-meter"
PORT = int(os.environ.get("PORT", 20000))
SEVEN = [1, 2, 3, 4, 5, 6, 7]


def first_json(text):
    return json.JSONDecoder().raw_decode(text.lstrip())[0]


def eventually(what, holds, seconds=120):
    end = time.time() + seconds
    while time.time() < end:
        if found := holds():
            return found
        time.sleep(0.2)
    raise TimeoutError("gave up waiting for " + what)


class Deployment:
    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="gridsum-", dir="/dev/shm" if os.path.isdir("/dev/shm") else None)
        os.mkdir(self.dir + "/logs")
        self.env = dict(os.environ, GRIDSUM_COMMITTEE="epoch0/committee.toml", GRIDSUM_NODE_THREADS="1", NO_COLOR="1")
        self.running, self.began = {}, time.time()

    def say(self, *words):
        print(f"[{time.time() - self.began:5.0f} s]", *words, flush=True)

    def path(self, name):
        return f"{self.dir}/{name}"

    def read(self, name):
        with open(self.path(name)) as file:
            return file.read()

    def write(self, name, text):
        with open(self.path(name + ".new"), "w") as file:
            file.write(text)
        os.rename(self.path(name + ".new"), self.path(name))

    def run(self, arguments, program=GRIDSUM, check=True):
        words = arguments.split() if isinstance(arguments, str) else arguments
        done = subprocess.run(
            [program, *words], cwd=self.dir, env=self.env, capture_output=True, text=True, timeout=300
        )
        if check and done.returncode:
            raise RuntimeError(f"{arguments}: exit {done.returncode}\n{done.stdout}{done.stderr}")
        return done

    def json(self, arguments):
        return first_json(self.run(arguments + " --json").stdout)

    def spawn(self, name, arguments, program=GRIDSUM, stdin=subprocess.DEVNULL):
        words = arguments.split() if isinstance(arguments, str) else arguments
        env = {"RUNTIME_DIRECTORY": str(self.path("run/" + name)), **self.env}
        with open(self.path("logs/" + name), "a") as log:
            self.running[name] = subprocess.Popen(
                [program, *words], cwd=self.dir, env=env, stdin=stdin, stdout=log, stderr=log
            )
        return self.running[name]

    def kill(self, name):
        process = self.running.pop(name)
        process.kill()
        process.wait()

    def close(self):
        for name in list(self.running):
            self.kill(name)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    # Meters

    def fit(self, meters, district):
        """Makes these meters' folders, and returns their rows."""

        def init(meter):
            return self.run(f"init --dir m{meter} --meter {meter} --district {district}", METER).stdout

        with ThreadPoolExecutor(4) as pool:
            return [row.strip().splitlines()[-1] + "\n" for row in pool.map(init, meters)]

    def submit(self, readings, interval, options="", timeout=20):
        """Sends {meter: Wh} as the interval opens, and returns the meters whose readings are saved."""
        time.sleep(max(0, self.close_of(interval) - 4.5 - time.time()))
        line = f"submit --dir m{{}} --wh {{}} --interval {interval} --timeout {timeout} {options}"
        with ThreadPoolExecutor(len(readings)) as pool:
            done = dict(
                zip(
                    readings,
                    pool.map(lambda it: self.run(line.format(*it), METER, False), readings.items()),
                    strict=False,
                )
            )
        self.last_refusal = next((it.stdout + it.stderr for it in done.values() if it.returncode), "").strip()
        return [meter for meter, it in done.items() if it.returncode == 0]

    # Ceremonies

    def port(self, operator, kind, worker=0):
        return PORT + 100 * operator + 10 * worker + ["read", "peer", "upload", "admin"].index(kind)

    def details(self, operator, workers=1, upload_path=""):
        words = ["--name", f"Op{operator}"]
        for worker in range(workers):

            def at(kind, worker=worker):
                return f"127.0.0.1:{self.port(operator, kind, worker)}"

            words += [
                "--url",
                "http://" + at("read"),
                "--peer-address",
                at("peer"),
                "--upload-url",
                "http://" + at("upload") + upload_path,
            ]
        return words

    def ceremony(self, exchange, operators, terms, grounds="--take-utilitys-word", details=None):
        """A ceremony by files."""
        for operator in operators:
            self.run(
                [
                    "ceremony",
                    "card",
                    "--exchange",
                    exchange,
                    "--dir",
                    f"op{operator}",
                    *(details or self.details)(operator),
                ]
            )
        plan = self.json(f"ceremony plan --exchange {exchange} --utility-key utility.key {terms}")
        for step in (f"contribute {grounds} --fingerprint {plan['fingerprint']}", "sign", "finish"):
            for operator in operators:
                self.run(f"ceremony {step} --exchange {exchange} --dir op{operator}")

    def found(
        self, operators, rows, interval=4, cutoff=3, notice=4, lead=10, grounds="--take-utilitys-word", details=None
    ):
        self.write("meters.csv", "".join(rows))
        self.interval, self.first_close = interval, int(time.time()) + lead
        first = datetime.datetime.fromtimestamp(self.first_close, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        terms = f"--meters meters.csv --first-close {first} --allow-off-grid"
        terms += f" --interval {interval}s --cutoff {cutoff}s --notice {notice}"
        self.ceremony("epoch0", operators, terms, grounds, details)

    def set(self, operator, setting):
        self.write(f"op{operator}/node.toml", setting + "\n" + self.read(f"op{operator}/node.toml"))

    def give_tokens(self, client, operators, options="--may-upload"):
        """Each operator makes a token of its own for a client. They are returned, and written to CLIENT.toml."""
        tokens = {}
        for operator in operators:
            table = self.run(f"token {client} {options} --out {client}{operator}.token").stdout
            self.write(f"op{operator}/node.toml", self.read(f"op{operator}/node.toml") + "\n" + table)
            tokens[operator] = self.read(f"{client}{operator}.token").strip()
        self.write(f"{client}.toml", "".join(f'{operator} = "{token}"\n' for operator, token in tokens.items()))
        return tokens

    # Nodes

    def start(self, operators, wait=True):
        for operator in operators:
            self.env["GRIDSUM_NODE_ADMIN_LISTEN"] = f"127.0.0.1:{self.port(operator, 'admin')}"
            self.spawn(f"node{operator}", f"node --config op{operator}/node.toml")
            del self.env["GRIDSUM_NODE_ADMIN_LISTEN"]
            if f"mirror{operator}" not in self.running:
                self.spawn(f"mirror{operator}", f"mirror --config op{operator}/node.toml")
        if wait:
            eventually("the nodes", lambda: all(self.get(it, "read", "/readyz")[0] == 200 for it in operators))

    def stop(self, operators):
        for operator in operators:
            self.kill(f"node{operator}")

    def signal(self, operators, name):
        for operator in operators:
            self.running[f"node{operator}"].send_signal(getattr(signal, name))

    def get(self, operator, kind, path, worker=0):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.port(operator, kind, worker)}{path}", timeout=5) as response:
                return response.status, response.read().decode(errors="replace")
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode(errors="replace")
        except OSError as error:
            return None, str(error)

    def metric(self, operator, name):
        lines = self.get(operator, "admin", "/metrics")[1].splitlines()
        return next((float(line.split()[-1]) for line in lines if line.split()[0] == name), None)

    def memory_mib(self, operator, field="VmRSS"):
        with open(f"/proc/{self.running[f'node{operator}'].pid}/status") as status:
            return next(int(line.split()[1]) >> 10 for line in status if line.startswith(field))

    # Time and totals

    def close_of(self, interval):
        return self.first_close + interval * self.interval

    def next_interval(self):
        """The first that has not opened."""
        return max(0, int((time.time() + 5 - self.first_close) // self.interval) + 1)

    def totals(self, interval, wait=30):
        """The verified totals, or None if none come within so many seconds of the close."""
        end = max(time.time(), self.close_of(interval)) + wait
        while time.time() < end:
            done = self.run(f"totals --interval {interval} --wait 2 --json", check=False)
            if done.stdout.strip():
                return first_json(done.stdout)
            time.sleep(0.3)

    def first_district(self, interval):
        row = self.totals(interval)["totals"][0]
        return {name: row[name] for name in ("district", "enrolled_meters", "counted_meters", "net_wh", "refusal")}

    def history(self):
        done = eventually("the history", lambda: (it := self.run("history --json", check=False)).returncode == 0 and it)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def handover(self, exchange):
        return self.json(f"epoch wait {exchange}/committee.toml --wait 120")["holds_from"]


def main(play):
    """Plays a script. `play` is given a deployment, and returns whether the bug showed."""
    if not os.environ.get("IN_NAMESPACE"):
        unshare = ["unshare", "-n"] + ([] if os.geteuid() == 0 else ["-r"])
        inside = ["sh", "-c", 'ip link set lo up && exec "$@" || exit 2', "-", sys.executable, "-B", "-u", *sys.argv]
        os.execvpe("unshare", unshare + inside, dict(os.environ, IN_NAMESPACE="1"))
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    it = Deployment()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = int(bool(play(it)))
        print("THE BUG SHOWS" if code else "the bug does not show")
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        it.close()
    sys.exit(code)
