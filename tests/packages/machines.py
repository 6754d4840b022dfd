"""Throwaway machines: namespaces over a copy-on-write view of this machine's files, of which they can change none."""

import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_S = 300
ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "HOME": "/root", "DEBIAN_FRONTEND": "noninteractive"}
HOSTS = ["utility.example", "node.example.org", *(f"node{number}.example.org" for number in range(2, 8))]

# The shell stays as the machine's first process, and takes all others with it when its input closes.
BOOT = r"""
mount -t tmpfs machine "$1" && cd "$1" && mkdir upper work root
mount -t overlay machine -o lowerdir=/,upperdir=upper,workdir=work root && cd root
mount -t proc proc proc && mount --bind -o ro proc/sys proc/sys
for folder in dev run tmp root var/lib/apt/lists; do mount -t tmpfs machine $folder; done
for device in null zero random urandom; do touch dev/$device && mount --bind /dev/$device dev/$device; done
ln -s /proc/self/fd dev/fd && mkdir -p run/systemd/system && ip link set lo up
rm -f etc/hosts usr/bin/systemctl var/lib/man-db/auto-update etc/dpkg/dpkg.cfg.d/* && cp "$2" usr/bin/systemctl
echo up && read -r
"""


class Machine:
    def __init__(self, folder):
        folder.mkdir()
        namespaces = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child"]
        command = [*namespaces, "bash", "-ec", BOOT, "boot", folder, Path(__file__).with_name("systemctl")]
        self.init = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=ENVIRONMENT)
        assert self.init.stdout.readline() == b"up\n", "the machine did not boot"
        self.root = folder / "root"
        self.files = Path(f"/proc/{self.init.pid}/root{self.root}")
        self.home = self.files / "root"

    def start(self, script, log="/dev/stdout"):
        """Starts a script as root, in root's home."""
        pid = self.init.pid
        enter = ["nsenter", f"--target={pid}", "--mount", "--net", f"--pid=/proc/{pid}/ns/pid_for_children"]
        redirect = "" if log == "/dev/stdout" else f"exec &>{log}\n"
        command = [*enter, "chroot", self.root, "bash", "-eo", "pipefail", "-c", f"cd\n{redirect}{script}"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.Popen(command, env=ENVIRONMENT, text=True, **pipes)

    def run(self, script, code=0):
        return self.finish(self.start(script), code)

    def finish(self, process, code=0, typed=""):
        printed, _ = process.communicate(typed, timeout=PATIENCE_S)
        assert process.returncode == code, f"{process.args[-1]}\n{printed}\n{self.logs()}"
        return printed

    def logs(self):
        paths = [*self.home.glob("*.log"), *self.files.glob("var/log/gridsum*.log")]
        return "\n".join(f"{path.name}:\n{path.read_text()[-3000:]}" for path in paths)

    def shows(self, log, pattern):
        """Waits for a log to match, and returns the pattern's group."""
        deadline, path = time.monotonic() + PATIENCE_S, self.home / log
        while not (path.exists() and (found := re.search(pattern, path.read_text()))):
            assert time.monotonic() < deadline, self.logs()
            time.sleep(0.1)
        return found[1]

    def download(self, release, pattern):
        for path in [release / "SHA256SUMS", *release.glob(pattern)]:
            shutil.copy(path, self.home)

    def halt(self):
        self.init.stdin.close()
        self.init.wait()


@contextmanager
def network(folder, count):
    """Machines with the first of HOSTS as their names, which reach each other and nothing else."""
    if os.geteuid() != 0 or not shutil.which("dpkg") or subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("needs Debian, root and namespaces")
    with ExitStack() as stack:
        machines = [Machine(folder / host) for host in HOSTS[:count]]
        hosts = "127.0.0.1 localhost\n" + "".join(f"10.0.0.{n} {host}\n" for n, host in enumerate(HOSTS, 1))

        def ip(machine, *commands):
            enter = ["nsenter", f"--target={machine.init.pid}", "--net", "ip", "-batch", "-"]
            subprocess.run(enter, input="\n".join(commands), text=True, env=ENVIRONMENT, check=True)

        ip(machines[0], "link add switch up type bridge")
        for n, machine in enumerate(machines, 1):
            stack.callback(machine.halt)
            (machine.files / "etc/hosts").write_text(hosts)
            ip(machines[0], f"link add port{n} up master switch type veth peer name eth0 netns {machine.init.pid}")
            ip(machine, f"address add 10.0.0.{n}/24 dev eth0", "link set eth0 up")
        yield machines


def at_once(action, *lists):
    with ThreadPoolExecutor(len(HOSTS)) as pool:
        return list(pool.map(action, *lists))


def commands(document, heading):
    """The blocks of shell commands in one section of a document."""
    section = re.split(rf"^#+ {re.escape(heading)}\n", (ROOT / document).read_text(), flags=re.MULTILINE)[1]
    section = re.split(r"^##+ ", section, flags=re.MULTILINE)[0]
    blocks = re.findall(r"^```sh\n(.*?)^```|^\n((?:    \S[^\n]*\n(?:     [^\n]*\n)*)+)", section, re.M | re.S)
    return [fenced or indented for fenced, indented in blocks]


def filled_in(command, replacements):
    """The command with the reader's own values for the example's."""
    for example, own in replacements.items():
        assert example in command, f"{example} is no longer in: {command}"
        command = command.replace(example, own)
    return command
