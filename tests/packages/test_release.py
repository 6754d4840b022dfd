"""Each file of a release is what CONTRIBUTING.md says."""

import hashlib
import json
import os
import platform
import re
import subprocess
import sys
import tarfile

import pytest
from machines import ROOT, commands, network
from release import VERSION, compatibility, package, release

ARCHITECTURE = platform.machine()


@pytest.fixture
def machine(tmp_path):
    with network(tmp_path, 1) as (machine,):
        yield machine


def test_the_checksums_cover_every_file():
    listed = subprocess.check_output(["sha256sum", "--check", "SHA256SUMS"], cwd=release(), text=True)
    assert set(re.findall(r"(\S+): OK", listed)) == {path.name for path in release().iterdir()} - {"SHA256SUMS"}


@pytest.mark.skipif("GRIDSUM_DIST" in os.environ, reason="scripts/reproduce checks a real release")
def test_the_same_programs_give_the_same_packages_at_another_time_and_umask(tmp_path):
    first = (release() / "SHA256SUMS").read_text()
    package(tmp_path, umask=0o77, env=os.environ | {"TZ": "Asia/Kathmandu", "GRIDSUM_COMMITTEE": "/private"})
    assert (tmp_path / "SHA256SUMS").read_text() == first


def test_everything_names_one_version_and_the_changelog_has_its_formats():
    for path, pattern in {
        "python/pyproject.toml": r'^version = "(.*)"',
        "deploy/docker/compose.yaml": r"localhost/gridsum:(\S+)",
        "docs/operating.md": r"localhost/gridsum:(\S+)",
        "CHANGELOG.md": r"^## (\d\S+)",
    }.items():
        assert re.search(pattern, (ROOT / path).read_text(), re.MULTILINE)[1] == VERSION, path
    constants = {
        "service/node/src/peers/mod.rs": "PEER_PROTOCOL",
        "core/protocol/src/wire.rs": "DATAGRAM_VERSION",
        "service/node/src/storage/io/data_dir.rs": "FORMAT",
    }
    sources = {name: (ROOT / "crates" / path).read_text() for path, name in constants.items()}
    assert [re.search(rf"const {name}: \w+ = (\d+)", text)[1] for name, text in sources.items()] == compatibility(
        VERSION
    )


def test_the_list_of_dependencies_has_what_ships_and_not_what_only_tests():
    components = json.loads((release() / f"gridsum-{VERSION}.cdx.json").read_text())["components"]
    names = {component["name"] for component in components}
    assert names >= {"rustls", "curve25519-dalek", "commonware-consensus", "preact"}
    assert not names & {"proptest", "esbuild", "windows-sys"}
    assert all(component["licenses"][0]["expression"] for component in components)


def test_the_wheel_installs_and_imports(tmp_path):
    pip = [sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--no-deps", "--target", tmp_path]
    subprocess.run([*pip, release() / f"gridsum-{VERSION}-py3-none-any.whl"], check=True)
    where = [sys.executable, "-c", "import gridsum; gridsum.Client; print(gridsum.__file__)"]
    assert subprocess.check_output(where, env={"PYTHONPATH": str(tmp_path)}, text=True).startswith(str(tmp_path))


def test_the_debian_packages_bring_manuals_and_units_and_a_purge_keeps_the_keys(machine):
    machine.download(release(), "*.deb")
    machine.run('apt-get install ./*_"$(dpkg --print-architecture)".deb')
    for program in ("gridsum", "gridsum-meter", "gridsum-lab"):
        assert machine.run(f"dpkg --verify {program} && {program} --version") == f"{program} {VERSION}\n"
    assert "--peer-address" in machine.run("man gridsum-ceremony-join")
    complete = "COMP_WORDS=(gridsum cere) COMP_CWORD=1; _gridsum gridsum cere gridsum; echo $COMPREPLY"
    assert machine.run(f"source /usr/share/bash-completion/completions/gridsum; {complete}") == "ceremony\n"
    services = ("node", "mirror", "anchor", "gateway", "office", "feed", "roster", "audit", "meter", "rotate")
    units = [f"gridsum-{service}.service" for service in services]
    units += ["gridsum-backup.service", "gridsum-rotate.timer", "gridsum-rotate.path"]
    assert "gridsum" not in machine.run(f"systemd-analyze verify {' '.join(units)}")

    machine.run("touch /var/lib/gridsum/key && apt-get purge --yes gridsum gridsum-meter gridsum-lab")
    machine.run("test -e /var/lib/gridsum/key -a ! -e /usr/bin/gridsum -a ! -e /etc/gridsum/node.toml")


def test_the_image_is_sound_and_runs_with_nothing_but_its_own_files(machine):
    with tarfile.open(release() / f"gridsum-{VERSION}-{ARCHITECTURE}-image.tar") as image:

        def blob(descriptor):
            content = image.extractfile("blobs/" + descriptor["digest"].replace(":", "/")).read()
            assert descriptor["digest"] == f"sha256:{hashlib.sha256(content).hexdigest()}"
            assert descriptor["size"] == len(content)
            return content

        manifest = json.loads(blob(json.load(image.extractfile("index.json"))["manifests"][0]))
        config, (layer,) = json.loads(blob(manifest["config"]))["config"], manifest["layers"]
        (machine.home / "layer").write_bytes(blob(layer))
    # An engine provides /dev and /proc.
    machine.run("mkdir -p /image/{dev,proc} && tar -xf layer -C /image")
    machine.run("mount --rbind /dev /image/dev && mount --rbind /proc /image/proc")
    run = f"chroot --userspec={config['User']} /image {' '.join(config['Entrypoint'])}"

    # A node of the lab's needs no ceremony. It serves only once it has read its keys and opened its folder.
    machine.download(release(), "gridsum-lab_*.deb")
    machine.run(f"""
        dpkg --extract gridsum-lab_*_"$(dpkg --print-architecture)".deb lab && PATH=$PATH:$PWD/lab/usr/bin
        gridsum-lab scenario --out town --meters 60
        gridsum-lab lab prepare town --hosts utility.example,b,c,d,e,f,g --index 0 --state /var/lib/gridsum/state \\
            --zero-at $(date +%s)000 --dir /var/lib/gridsum/node
        cp -r /var/lib/gridsum /image/var/lib/ && chown -R {config["User"]} /image/var/lib/gridsum/*
        {run} node --config /var/lib/gridsum/node/node.toml &>node.log &
        {run.replace(config["User"], "7101:7100")} mirror --config /var/lib/gridsum/node/node.toml &>mirror.log &
        curl --fail --silent --retry 100 --retry-delay 1 --retry-all-errors http://utility.example:7400/healthz
    """)
    assert "/var/lib/gridsum/committee.toml" in machine.run(f"{run} {' '.join(config['Cmd'])}", code=3)


@pytest.mark.parametrize("command", commands("README.md", "gridsum")[0].strip().splitlines())
def test_without_compilers_the_readme_installs_them_or_says_how(machine, command):
    def attempt(rust_offered, as_user=""):
        """Apt is played by a script, which installs programs that only say how they were called."""
        apt = {
            "apt-cache": f"echo '  Candidate: {rust_offered}'",
            "apt-get": """echo "apt-get $*"; case "$*" in
                *gcc*) ln -s true /usr/bin/cc;;
                *rustc-web*) echo 'echo rustc 1.99.0' >/usr/bin/rustc
                    echo 'echo "cargo $*"; exit 7' >/usr/bin/cargo; chmod +x /usr/bin/{rustc,cargo};;
            esac""",
        }
        for name, script in apt.items():
            (machine.files / "usr/bin" / name).write_text(f"#!/bin/bash\n{script}\n")
        return machine.start(f"cd /src && {as_user} {command}")

    machine.run("rm -f /usr/bin/{cc,cargo,rustc,rustup,sudo} && mkdir -p /src")
    subprocess.run(["cp", "-r", ROOT / "scripts", ROOT / "Cargo.toml", machine.files / "src"], check=True)
    machine.run("chmod -R a+rX /src && echo 'echo .tools/venv' >/src/scripts/install-python")

    assert "apt-get install gcc libc6-dev" in machine.finish(attempt("1.99.0", "runuser -u nobody --"), code=1)
    too_old = machine.finish(attempt("1.85.0+dfsg3-1"), code=1)
    assert re.search("apt-get install .* gcc libc6-dev", too_old) and "https://sh.rustup.rs | sh" in too_old
    assert re.search("^cargo (run|test) ", machine.finish(attempt("1.99.0+dfsg1-1"), code=7), re.MULTILINE)
