"""What goes where in each kind of package."""

import re
import subprocess
import tempfile
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from dependencies import output
from formats import Archiver, Entry, Tree

DEBIAN_ARCHITECTURES = {"x86_64": "amd64", "aarch64": "arm64"}
# Each program is a Debian package, with these services. The lab is apart so that no node's machine has it.
SERVICES = {
    "gridsum": ["node", "mirror", "anchor", "gateway", "office", "feed", "roster", "audit", "rotate", "backup"],
    "gridsum-meter": ["meter"],
    "gridsum-lab": [],
}
# These services are started by a timer of the same name, and taken up after a reboot by a path unit.
TIMED = {"rotate"}
COMPLETIONS = {
    "bash": "bash-completion/completions/{}",
    "fish": "fish/vendor_completions.d/{}.fish",
    "zsh": "zsh/vendor-completions/_{}",
}
IMAGE_USER = 7100


@dataclass
class Release:
    version: str
    archiver: Archiver
    notices: bytes
    # Programs that run on this machine. They write the manuals for every architecture.
    native: Path

    def packages(self, architecture: str, programs: Path) -> dict[str, bytes]:
        debian = DEBIAN_ARCHITECTURES[architecture]
        made = {f"{name}_{self.version}_{debian}.deb": self.deb(programs / name, debian) for name in SERVICES}
        made[f"gridsum-{self.version}-{architecture}-linux.tar.gz"] = self.archive(programs)
        made[f"gridsum-{self.version}-{architecture}-image.tar"] = self.image(programs / "gridsum", debian)
        return made

    def deb(self, program: Path, architecture: str) -> bytes:
        name = program.name
        units = [f"gridsum-{service}.service" for service in SERVICES[name]]
        units += [f"gridsum-{it}.{kind}" for it in SERVICES[name] if it in TIMED for kind in ("timer", "path")]
        tree = under("usr/share", self.manuals[name]) | {
            f"usr/bin/{name}": read(program, 0o755),
            f"usr/share/doc/{name}/copyright": Entry(self.notices),
            f"usr/share/doc/{name}/changelog.gz": Entry(self.archiver.gzip(Path("CHANGELOG.md").read_bytes())),
        }
        tree |= {f"usr/lib/systemd/system/{unit}": read(f"deploy/systemd/{unit}") for unit in units}
        if name == "gridsum":
            tree |= under("usr/share/gridsum", guides())
            tree["etc/gridsum/node.toml"] = read("deploy/node.toml")
            tree["usr/lib/sysctl.d/60-gridsum.conf"] = read("deploy/sysctl/60-gridsum.conf")
        if units:
            tree["etc/gridsum"] = Entry(mode=0o755)
        control = Path(f"packaging/debian/{name}.control").read_text()
        control += f"Version: {self.version}\nArchitecture: {architecture}\n"
        scripts = {
            script: Path("packaging/debian", script).read_bytes().replace(b"@UNITS@", " ".join(units).encode())
            for script in ("postinst", "prerm", "postrm")
            if units
        }
        return self.archiver.deb(control, scripts, tree)

    def archive(self, programs: Path) -> bytes:
        tree = guides() | {"LICENSE": Entry(self.notices)}
        for name in SERVICES:
            tree |= {f"bin/{name}": read(programs / name, 0o755)} | under("share", self.manuals[name])
        return self.archiver.gzip(self.archiver.tar(under(f"gridsum-{self.version}", tree)))

    def image(self, program: Path, architecture: str) -> bytes:
        tree = {
            "usr/bin/gridsum": read(program, 0o755),
            "usr/share/doc/gridsum/copyright": Entry(self.notices),
            "etc/gridsum/node.toml": read("deploy/node.toml"),
            "etc/passwd": Entry(f"gridsum:x:{IMAGE_USER}:{IMAGE_USER}::/var/lib/gridsum:/bin/false\n".encode()),
            "etc/group": Entry(f"gridsum:x:{IMAGE_USER}:\n".encode()),
            "var/lib/gridsum": Entry(mode=0o710, owner=IMAGE_USER),
            "tmp": Entry(mode=0o1777),
        }
        # A release needs none, but a developer's build does.
        libraries = re.findall(r"/\S+", subprocess.run(["ldd", program], capture_output=True, text=True).stdout)
        tree |= {library[1:]: read(library, 0o755) for library in libraries}
        config = {
            "User": f"{IMAGE_USER}:{IMAGE_USER}",
            "Entrypoint": ["/usr/bin/gridsum"],
            "Cmd": ["node", "--config", "/etc/gridsum/node.toml"],
            "WorkingDir": "/var/lib/gridsum",
            "Volumes": {"/var/lib/gridsum": {}},
            "ExposedPorts": {"7100/tcp": {}, "7100/udp": {}, "7200/tcp": {}, "8200/tcp": {}},
            "Labels": {"org.opencontainers.image.version": self.version},
        }
        return self.archiver.image("localhost/gridsum", self.version, architecture, config, tree)

    @cached_property
    def manuals(self) -> dict[str, Tree]:
        return {name: self.describe(self.native / name) for name in SERVICES}

    def describe(self, program: Path) -> Tree:
        # With no environment, since the help shows the values of variables that are set.
        run = ["env", "--ignore-environment", program]
        tree = {
            path.format(program.name): Entry(output(*run, "completions", shell).encode() + b"\n")
            for shell, path in COMPLETIONS.items()
        }
        with tempfile.TemporaryDirectory() as folder:
            output(*run, "manual", folder)
            pages = {page.name: self.archiver.gzip(page.read_bytes()) for page in Path(folder).iterdir()}
        return tree | {f"man/man1/{name}.gz": Entry(page) for name, page in pages.items()}


def guides() -> Tree:
    pages = ["README.md", "CHANGELOG.md", "SECURITY.md", "python/README.md"]
    paths = output("git", "ls-files", *pages, "deploy", "docs", "examples")
    return {path: read(path, 0o755 if path.endswith(".sh") else 0o644) for path in paths.splitlines()}


def read(path: str | Path, mode: int = 0o644) -> Entry:
    return Entry(Path(path).read_bytes(), mode)


def under(folder: str, tree: Tree) -> Tree:
    return {f"{folder}/{path}": entry for path, entry in tree.items()}
