"""Seven operators from a real ceremony, their anchors and two gateways, and the faults that strike them.

Each has a network namespace of its own. Nodes and anchors have ext4 disks on loop devices, whose power can be cut.
"""

import datetime
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from proofs import wire

# isort: split
from network import ANCHORS, CLIENTS, GATEWAYS, PEER_PORT, PORT, UPLOAD_PORT, Network, address, run

OPERATORS = [1, 2, 3, 4, 5, 6, 7]
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def spawn(work: Callable[..., Any], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def side_by_side(work: Callable[[Any], Any], items: list[Any]) -> None:
    for thread in [spawn(work, it) for it in items]:
        thread.join()


class Sites:
    def __init__(self, programs: Path, note: Callable[..., None]) -> None:
        self.programs, self.gridsum, self.note = programs, str(programs / "gridsum"), note
        self.commands: dict[int, list[list[str]]] = {}
        self.running: dict[int, list[subprocess.Popen[bytes]]] = {}
        self.cuts: dict[str, Callable[[int, int], bool]] = {}
        self.locks = {host: threading.RLock() for host in range(CLIENTS)}
        disks = [*OPERATORS, *(ANCHORS + it for it in OPERATORS)]
        self.network = Network([*disks, *GATEWAYS], "./switch", os.devnull)
        self.shape()
        for host in disks:
            os.mkdir(f"disk{host}")
            run("truncate", "-s", "2G", f"disk{host}.img")
            run("mkfs.ext4", "-q", "-J", "size=16", f"disk{host}.img")
            run("mount", "-o", "loop", f"disk{host}.img", f"disk{host}")

    def shape(self) -> None:
        """Operators are 50 ms apart, there and back."""
        cuts = list(self.cuts.values())
        self.network.shape(lambda a, b: -1 if any(it(a, b) for it in cuts) else 25 if max(a, b) <= 7 else 1)

    def found(self, zero: int, interval_s: int, cutoff_s: int, liars: list[int]) -> None:
        def ceremony(step: str, *words: Any) -> str:
            return run(self.gridsum, "ceremony", step, "--exchange", "epoch0", *words)

        for it in OPERATORS:
            urls = ["--url", f"http://{address(it)}:{PORT}", "--upload-url", f"http://{address(it)}:{UPLOAD_PORT}"]
            urls += ["--peer-address", f"{address(it)}:{PEER_PORT}"]
            ceremony("card", "--dir", f"disk{it}/op", "--name", f"Operator {it}", *urls)
        first = datetime.datetime.fromtimestamp(zero, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        terms = f"--first-close {first} --allow-off-grid --interval {interval_s}s --cutoff {cutoff_s}s --notice 12"
        plan = ceremony("plan", "--meters", "meters.csv", "--utility-key", "utility.key", "--json", *terms.split())
        fingerprint = json.JSONDecoder().raw_decode(plan)[0]["fingerprint"]
        for step in f"contribute --fingerprint {fingerprint} --register register.csv", "sign", "finish --anchor {}":
            for it in OPERATORS:
                ceremony(*step.format(f"{address(ANCHORS + it)}:7600").split(), "--dir", f"disk{it}/op")
        ceremony("finish")
        self.file = Path(os.environ.setdefault("GRIDSUM_COMMITTEE", os.path.abspath("epoch0/committee.toml")))
        self.committee = wire.Committee(tomllib.loads(self.file.read_text()))
        for it in OPERATORS:
            self.install(it, liars)
        for it in GATEWAYS:
            os.mkdir(f"disk{it}")
            own = ["--tokens", f"tokens{it}", "--handovers", f"disk{it}/handovers"]
            self.commands[it] = [[self.gridsum, "gateway", *own, *["--link-kbit-s", "5000"] * (it == GATEWAYS[1])]]
        os.sync()
        side_by_side(self.start, list(self.commands))
        spawn(self.supervise)

    def install(self, it: int, liars: list[int]) -> None:
        home, seat = Path(f"disk{it}/op").resolve(), self.committee.operators.index(it)
        settings = f'register = "{os.path.abspath("register.csv")}"\nthreads = 2\n' + (home / "node.toml").read_text()
        for holder in (*GATEWAYS, CLIENTS):
            settings += run(self.gridsum, "token", f"holder{holder}", "--may-upload", "--out", f"token{it}.{holder}")
            with open(f"tokens{holder}", "a") as tokens:
                token = Path(f"token{it}.{holder}").read_text().strip()
                print(f'{self.committee.keys[seat].hex()} = "{token}"', file=tokens)
        (home / "node.toml").write_text(settings)
        node, config = [self.gridsum, "node"], ["--config", str(home / "node.toml")]
        run(self.gridsum, "backup", f"backup{it}", "--new-key", f"backup{it}.key", *config)
        if it in liars:
            seats = [self.committee.operators.index(liar) + 1 for liar in liars]
            (home / "faults.toml").write_text(f'[[fault]]\nkind = "lie"\nnodes = {seats}\nat_s = -2\nstrategy = "all"')
            (home / "seed").write_text("1")
            (home / "lies.log").touch()
            node = [str(self.programs / "gridsum-lab"), "lab-node"]
            node += [f"--accomplice={os.path.abspath(f'disk{liar}/op/keys/operator.key')}" for liar in liars]
        self.commands[it] = [[*node, *config], [self.gridsum, "mirror", *config]]
        key = shutil.copy(home / "keys/anchor.key", f"anchor{it}.key")
        own = ["--key-file", key, "--data-dir", f"disk{ANCHORS + it}/data", "--shelf-mib", "256"]
        self.commands[ANCHORS + it] = [[self.gridsum, "anchor", *own]]

    def launch(self, host: int, command: list[str]) -> subprocess.Popen[bytes]:
        os.makedirs(f"run{host}", exist_ok=True)
        environment = os.environ | {"RUNTIME_DIRECTORY": os.path.abspath(f"run{host}")}
        with open(f"logs/{command[1]}-{host}.log", "a") as log:
            return subprocess.Popen([*self.network.inside(host), *command], env=environment, stdout=log, stderr=log)

    def start(self, host: int) -> None:
        with self.locks[host]:
            self.running[host] = [self.launch(host, it) for it in self.commands[host]]

    def supervise(self) -> None:
        while True:
            time.sleep(1)
            for host, commands in self.commands.items():
                with self.locks[host]:
                    for at, process in enumerate(self.running.get(host, [])):
                        if process.poll() is not None:
                            self.note("exit", host=host, program=commands[at][1], code=process.returncode)
                            self.running[host][at] = self.launch(host, commands[at])

    def send(self, hosts: list[int], number: int) -> None:
        for host in hosts:
            self.running[host][0].send_signal(number)

    def kill(self, host: int, kind: str) -> None:
        """`power` loses all that was not synced, `wipe` the data folder, and `restore` all but the backup."""
        with self.locks[host]:
            if kind == "power":
                folder = os.open(f"disk{host}", os.O_RDONLY)
                fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
                os.close(folder)
            for process in self.running.pop(host):
                process.kill()
                process.wait()
            if kind == "power":
                for _ in range(100):
                    if not subprocess.run(["umount", f"disk{host}"], capture_output=True).returncode:
                        break
                    time.sleep(0.1)
                run("mount", "-o", "loop", f"disk{host}.img", f"disk{host}")
            elif kind == "wipe" and host in GATEWAYS:
                shutil.rmtree(f"disk{host}")
                os.mkdir(f"disk{host}")
            elif kind == "wipe":
                shutil.rmtree(f"disk{host}/op/data" if host in OPERATORS else f"disk{host}/data")
            elif kind == "restore":
                shutil.rmtree(f"disk{host}/op")
                run(self.gridsum, "restore", f"backup{host}", "--key", f"backup{host}.key")
            if kind in ("wipe", "restore"):
                run("sync", "-f", f"disk{host}")
            if kind in ("power", "restore"):
                shutil.rmtree(f"run{host}")

    def strike(self, kind: str, hosts: list[int], seconds: float) -> None:
        """A `cut` host reaches nobody. In a `split` the hosts reach all but the other operators."""
        began, name = time.time(), f"{kind} {hosts}"
        if kind in ("cut", "split"):
            self.cuts[name] = lambda a, b: (
                a in hosts or b in hosts if kind == "cut" else max(a, b) <= 7 and (a in hosts) != (b in hosts)
            )
            self.shape()
            time.sleep(seconds)
            del self.cuts[name]
            self.shape()
        elif kind == "pause":
            self.send(hosts, signal.SIGSTOP)
            time.sleep(seconds)
            self.send(hosts, signal.SIGCONT)
        else:
            self.send(hosts, signal.SIGSTOP)
            side_by_side(lambda it: self.kill(it, kind), hosts)
            time.sleep(seconds)
            side_by_side(self.start, hosts)
        self.note("fault", kind=kind, hosts=hosts, began=began)
