"""The guides' commands, taken from the guides, on a machine for the utility and one for each operator."""

import csv
import json
import os
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from machines import HOSTS, at_once, commands, filled_in, network
from release import VERSION, compatibility, release

(INSTALL,) = commands("docs/start.md", "Install")
CERTIFY, MAKE_ANCHOR_KEY, START_ANCHOR, JOIN, START, TRUST = commands("docs/start.md", "Set up each node")
(UPGRADE,) = commands("docs/operating.md", "Upgrades and formats")
READY = "curl --fail --silent --retry 200 --retry-delay 1 --retry-all-errors http://127.0.0.1:7390/readyz"
METERS = 52


@pytest.fixture
def machines(tmp_path):
    with network(tmp_path, 8) as machines:
        # Once, before eight threads ask for it.
        release()
        yield machines


def install(machine, release):
    machine.download(release, "gridsum_*.deb")
    machine.run(INSTALL)


def install_from_the_archive(machine):
    machine.download(release(), "*-linux.tar.gz")
    # The kernel's settings are not the machine's own, so it may not change them.
    machine.run("ln -sf /bin/true /usr/sbin/sysctl")
    machine.run(*commands("docs/operating.md", "On any other Linux"))
    # It is also a neighbour's anchor, which the guide has set up in the same way under its own name.
    machine.run(
        "useradd --system --user-group gridsum-anchor\n"
        "install -d -m 710 -o gridsum-anchor -g gridsum-anchor /var/lib/gridsum-anchor\n"
        "install -m 644 gridsum-*/deploy/systemd/gridsum-anchor.service /etc/systemd/system/"
    )


def test_the_guides_lead_from_the_packages_to_a_verified_total(machines):
    utility, *operators = machines
    at_once(lambda it: install_from_the_archive(it) if it is operators[-1] else install(it, release()), machines)
    utility.download(release(), "gridsum-meter_*.deb")
    install_meter, enrol_meter, start_meter = commands("docs/meters.md", "On a Raspberry Pi")[:3]
    utility.run(install_meter)
    utility.run(f"({enrol_meter}) >meters.csv")
    utility.run(
        f"for m in $(seq {METERS}); do gridsum-meter init --dir m$m --meter $m --district Harbour; done >>meters.csv"
    )

    utility.run("gridsum-meter init --dir slip --meter 99 --district Habour >>meters.csv")

    for operator in operators:
        (operator.home / "register.csv").write_text((utility.home / "meters.csv").read_text())
        operator.run("install -m 644 register.csv /etc/gridsum/")
    at_once(lambda it, host: it.run(filled_in(CERTIFY, {HOSTS[1]: host})), operators, HOSTS[1:])
    # Each operator's second machine is played by its neighbour's first.
    for operator, second in zip(operators, [*operators[1:], operators[0]], strict=True):
        operator.run(MAKE_ANCHOR_KEY)
        (second.home / "anchor.key").write_text(operator.run("cat /var/lib/gridsum/keys/anchor.key"))
        second.run(START_ANCHOR)
    first_close = hold_the_ceremony(utility, operators)
    at_once(lambda it: it.run("test -s /var/lib/gridsum/keys/anchor.first"), operators)
    assert 'is it "Harbour"?' in (utility.home / "host.log").read_text()
    for as_root in (JOIN, "gridsum node --check --config /etc/gridsum/node.toml"):
        assert "as the node's user" in operators[0].run(as_root.replace("runuser -u gridsum -- ", ""), code=3)
    at_once(lambda it: it.run(START + READY), operators)

    authorities = [(operator.files / "etc/gridsum/tls/ca.pem").read_text() for operator in operators]
    (utility.home / "authorities.pem").write_text("".join(authorities))
    (operators[0].home / "authorities.pem").write_text("".join(authorities))
    operators[0].run(TRUST)
    utility.run("cp epoch0/committee.toml .")
    assert "as --ca" in utility.run("gridsum totals --committee committee.toml", code=3)
    (check_fingerprint,) = commands("docs/start.md", "Start the meters")
    fingerprint = operators[0].shows("join.log", r"committee.toml, with fingerprint (\w+)")
    assert fingerprint in utility.run(check_fingerprint)
    trusting = "export GRIDSUM_COMMITTEE=committee.toml GRIDSUM_CA=authorities.pem\n"
    change = f"{trusting}echo 99,Harbuor >slip.csv; gridsum roster change --enrol slip.csv --dry-run --utility-key"
    assert 'new district; is it "Harbour"?' in utility.run(f"{change} utility.key")
    assert "utilty.key" in utility.run(f"{change} utilty.key", code=3)
    utility.run("gridsum key office office.key")
    make_token, start_gateway = commands("docs/start.md", "Start a gateway")
    tokens = []
    for operator in operators:
        operator.run(make_token + READY)
        number = operator.shows("join.log", r"You are operator (\d)")
        tokens.append(f'{number} = "{(operator.home / "gateway.token").read_text().strip()}"\n')
    (utility.home / "tokens.toml").write_text("".join(tokens))
    # Each service's section installs the committee file anew, so let the one before finish reading it.
    utility.run(start_gateway + READY.replace("7390/readyz", "7300/healthz"))
    start_office, office_status = commands("docs/start.md", "Start the office")
    # The machine has no second disk to mount.
    one_disk = "echo GRIDSUM_ACCEPT_ONE_DISK=true >> /etc/gridsum/office.env\nsystemctl"
    utility.run(start_office.replace("systemctl", one_disk) + READY.replace("7390", "7590"))
    utility.run(start_meter)

    interval = int(time.time() - first_close) // 2 + 2
    submit = f"gridsum-meter submit --dir m{{}} --wh {{}} --interval {interval} --gateway http://utility.example:7300"
    utility.run(f"{trusting}seq {METERS} | xargs -P {METERS} -I {{}} {submit} --no-direct")
    total = utility.run(f"{trusting}gridsum totals --interval {interval} --district Harbour --wait 200 --json")
    assert f'"net_wh":{METERS * (METERS + 1) // 2},' in total.replace(" ", "")
    for service in ("gateway", "office", "meter"):
        utility.run(f"systemctl is-active gridsum-{service}")
    utility.run(office_status)
    utility.run("test -s /var/lib/gridsum-office-journal/office.journal")
    # A backup from before the journal does not name it, and a command that is run by hand must find it all the same.
    forget = "import sqlite3; sqlite3.connect('office.sqlite', isolation_level=None).execute(input())"
    utility.run(
        "systemctl stop gridsum-office; cd /var/lib/gridsum-office\n"
        f'runuser -u gridsum-office -- python3 -c "{forget}" <<<"DELETE FROM settings WHERE name = \'journal\'"'
    )
    assert "not level" in utility.run(office_status)
    for operator in (operators[0], operators[-1]):
        # The monthly rotation shares the node's folder, and must leave it open to the mirror.
        operator.run("systemctl start gridsum-rotate")
        check_what_the_mirror_may_open(operator)


def check_what_the_mirror_may_open(operator):
    """The stand-in for systemd has no sandbox, so this shows what the files' modes alone allow."""
    assert operator.run("stat --format %U /proc/$(cat /run/gridsum-mirror)") == "gridsum-mirror\n"
    files = operator.run("find /var/lib/gridsum/keys /var/lib/gridsum/data -type f").split()
    as_mirror = "runuser -u gridsum-mirror -g gridsum-mirror -G gridsum --"
    tries = f"for file in {' '.join(files)}; do if test -r $file || test -w $file; then echo $file; fi; done"
    opened = operator.run(f"{as_mirror} sh -c '{tries}'").split()
    for secret in ("keys/operator.key", "data/pads/", "data/store/spool-"):
        assert any(secret in file for file in files), f"there is no {secret} to try"
    assert opened and all(file.startswith("/var/lib/gridsum/data/public/") for file in opened), opened
    operator.run(f"{as_mirror} touch /var/lib/gridsum/data/public/index", code=1)


def hold_the_ceremony(utility, operators):
    """Returns the first close. The intervals are short, so that a total comes soon."""
    (host,) = commands("docs/start.md", "Host the ceremony")
    first_close = int(time.time()) // 2 * 2 + 6
    terms = f"{datetime.fromtimestamp(first_close, UTC):%FT%TZ} --interval 2s --cutoff 8s --window 1s"
    relay = utility.start(filled_in(host, {"2027-03-01T00:15:00Z": terms}), log="host.log")
    invitation = utility.shows("host.log", r"ceremony join \S+/(\S+)\s")
    joining = []
    for operator, name, second in zip(operators, HOSTS[1:], [*HOSTS[2:], HOSTS[1]], strict=True):
        own = {"INVITATION": invitation, "North Grid": name, HOSTS[1]: name, "anchor.example.org": second}
        joining.append(operator.start(filled_in(JOIN, own), log="join.log"))
    number = {operator: operator.shows("join.log", r"You are operator (\d)") for operator in operators}
    codes = {number[operator]: operator.shows("join.log", r"your code: (.*\n)") for operator in operators}

    def roll_call(operator, join):
        operator.finish(join, typed="".join(code for whose, code in sorted(codes.items()) if whose != number[operator]))

    at_once(roll_call, operators, joining)
    utility.finish(relay)
    return first_close


def test_a_rolling_upgrade_under_load_keeps_every_promise(machines):
    """From the release in $GRIDSUM_PREVIOUS, or else from this one to itself. Each restart is in mid-burst."""
    previous = Path(os.environ.get("GRIDSUM_PREVIOUS", release()))
    version = json.loads(next(previous.glob("*.cdx.json")).read_text())["metadata"]["component"]["version"]
    if compatibility(version)[0] != compatibility(VERSION)[0]:
        pytest.skip(f"the changelog says that {version} cannot share a committee with {VERSION}")
    utility, *operators = machines
    interval_s, meters = 4, os.environ.get("GRIDSUM_UPGRADE_METERS", 300)
    scenario = f"gridsum-lab scenario --out town --meters {meters} --intervals 8 --interval-s {interval_s} --cutoff-s 5"
    prepare = f"gridsum-lab lab prepare town --hosts {','.join(HOSTS[1:])} --state /var/lib/gridsum/state --index"

    def set_up(machine, index):
        install(machine, previous)
        machine.download(previous, "gridsum-lab_*.deb")
        machine.run('dpkg --install gridsum-lab_*_"$(dpkg --print-architecture)".deb && rm ./*.deb')
        machine.run(f"{scenario} --burst spread --window-s {interval_s}")
        machine.run(
            "gridsum-lab fleet town --part 0/1 --state state --prepare-only" if index < 0 else f"{prepare} {index}"
        )
        machine.download(release(), "gridsum_*.deb")

    def start(operator, index):
        operator.run(f"""
            {prepare} {index} --zero-at {zero * 1000} --dir /var/lib/gridsum/node --threads 2
            chown -R gridsum: /var/lib/gridsum && ln -sf /var/lib/gridsum/node/* /etc/gridsum/
            systemctl enable --now gridsum-node && {READY}
        """)

    at_once(set_up, machines, range(-1, 7))
    zero = int(time.time()) + 6
    at_once(start, operators, range(7))
    committee = f"--committee http://{HOSTS[1]}:7400"
    observe = f"gridsum-lab lab observe town {committee} --out record --gather 127.0.0.1:7500 --parts 1"
    fleet = f"gridsum-lab fleet town --part 0/1 --state state {committee} --out part --upload http://127.0.0.1:7500"
    fleet += " --batched"
    load = [utility.start(observe, log="observe.log"), utility.start(fleet, log="fleet.log")]

    # Apt would take the same version for no upgrade.
    (check, unpack, *restart) = filled_in(UPGRADE, {"install": "install --reinstall --yes"}).splitlines()
    for said in at_once(lambda operator: operator.run(f"{check}\n{unpack}"), operators):
        assert "gridsum-node.service still runs the old version" in said
    for turn, operator in enumerate(operators):
        time.sleep(max(0, zero + turn * interval_s + 1 - time.time()))
        operator.run("\n".join(restart))
        operator.run("test /proc/$(cat /run/gridsum-node)/exe -ef /usr/bin/gridsum")
        print(f"operator {turn + 1} is back {time.time() - zero:.1f} s into {8 * interval_s} s of load")

    for process in load:
        utility.finish(process)
    print(utility.run("gridsum-lab check town record --external-faults"))

    def readings(table, column, value):
        rows = csv.DictReader((utility.home / table).read_text().splitlines())
        return {(row["meter"], row["interval"]) for row in rows if row[column] == value}

    # The scenario's other meters die in mid-send.
    assert (
        readings("part/outcomes-0.csv", "outcome", "saved") >= readings("town/readings.csv", "behaviour", "ok") > set()
    )
