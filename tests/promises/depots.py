"""Registers for the lab's town, which disown meters so that districts lie at the very edge of their cover."""

import collections
import math

import wire

# The larger districts are left as they are, and carry the load.
UNTOUCHED = ("D00", "D01")
# In turn: how many homes a district is short of its cover, and the shares of it that are disowned and report, or not.
KINDS = [(0, 0.1, 0.35), (1, 0.35, 0.2), (0, 0, 0.5), (1, 0.001, 0.35)]
CLASSES = ("household", "industrial")


def parts(meters):
    """For each meter of those districts: whether it reports, and whether it is disowned."""
    members, chosen = collections.defaultdict(list), {}
    for meter, (district, _) in meters.items():
        if district[1:].isdigit() and district not in UNTOUCHED:
            members[district].append(meter)
    for district, its in members.items():
        short, reporting, silent = KINDS[int(district[1:]) % len(KINDS)]
        roles = [(True, False)] * (max(50, math.ceil(len(its) / 4)) - short)
        roles += [(True, True)] * math.ceil(reporting * len(its)) + [(False, True)] * math.ceil(silent * len(its))
        roles += [(False, False)] * (len(its) - len(roles))
        chosen |= dict(zip(its, roles, strict=True))
    return chosen


def install_register(home, meters):
    """Gives a lead worker a register, made from its roster, and returns the meters that it has as removed."""
    disowned = {meter for meter, (_, is_disowned) in parts(meters).items() if is_disowned}
    roster, lines = wire.Cursor((home / "roster").read_bytes()[1:]), []
    for _ in range(roster.number(4)):
        district = roster.take(roster.number(4)).decode()
        for _ in range(roster.number(4)):
            meter, kind = roster.number(8), CLASSES[roster.number(1)]
            keys = f"{roster.take(32).hex()},{roster.take(32).hex()}"
            lines.append(f"{meter},{district},{kind},{keys},{'removed' if meter in disowned else 'installed'}\n")
    (home / "register.csv").write_text("meter,district,class,signing_key,exchange_key,status\n" + "".join(lines))
    (home / "node.toml").write_text('register = "register.csv"\n' + (home / "node.toml").read_text())
    return sorted(disowned)
