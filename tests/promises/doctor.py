"""Shows that the judge can fail. Each tampering changes the files of one good record, and must break one rule.

The lab's keys are no secret, so a doctored total or verdict carries good signatures, as if five operators had lied.
"""

import copy
import dataclasses
import json
import math
import struct

import judge
import wire
from nacl.signing import SigningKey
from network import CLIENTS, OFFICE, PORT
from record import Packet, Record
from town import SENTINEL_WH

TAMPERINGS = []


def breaks(rule):
    def register(tamper):
        TAMPERINGS.append((rule, tamper))
        return tamper

    return register


def examine(files):
    """For each tampering, whether its rule broke more often than in the true record."""
    good, caught = Record(files), {}
    for rule, tamper in TAMPERINGS:
        forgery = Forgery(files, good)
        tamper(forgery)
        check = judge.RULES[rule][1]
        before, after = (sum(map(bool, check(record))) for record in (good, Record(forgery.files)))
        caught[f"{rule}: {tamper.__name__.replace('_', ' ')}"] = after > before
    untested = set(judge.RULES) - {rule for rule, _ in TAMPERINGS}
    return caught | {f"{rule} has no tampering": False for rule in untested}


class Forgery:
    """A copy of a record's files. Most tamperings are with its last interval, in which no node is faulty."""

    def __init__(self, files, good):
        copies = {name: copy.deepcopy(getattr(files, name)) for name in ("plan", "events", "reads", "logs")}
        self.files, self.good = dataclasses.replace(files, packets=list(files.packets), **copies), good
        self.interval = good.intervals[max(good.intervals)]
        self.path = f"/v1/intervals/{self.interval.number}"
        self.statements, self.lists = copy.deepcopy((self.interval.statements, self.interval.parts[0]))
        self.keys = [SigningKey(bytes.fromhex(seed)) for seed in files.plan["lab_keys"]]

    def pick(self, is_wanted):
        return next(reading for reading in self.interval.readings if is_wanted(reading))

    def early(self):
        limit = self.interval.cutoff - 5
        return self.pick(
            lambda it: judge.is_plain(it) and it.is_alive and it.saved_at < limit and self.district(it) == "D00"
        )

    def district(self, reading):
        return self.good.roster(reading.interval)[reading.meter]

    def id_of(self, reading):
        return next(subject[2] for subject, it in self.good.of_id.items() if it is reading)

    def statement(self, district):
        return next(it for it in self.statements if it["district"] == district)

    def reads(self, path):
        return [it for it in self.files.reads if it.get("path") == path and it["status"] == 200]

    def command(self, *words):
        commands = [it for it in self.files.reads if it["what"] == "command" and it["code"] == 0]
        return next(it for it in commands if tuple(it["words"][: len(words)]) == words)

    def event(self, what):
        return next(it for it in self.files.events if it["what"] == what)

    def relist(self, reading, times):
        """Lists a reading that many times, with totals that add up."""
        entry, entries = wire.u64(reading.meter) + self.id_of(reading), self.lists[self.district(reading)]
        added = times - entries.count(entry)
        entries[:] = [it for it in entries if it != entry] + [entry] * times
        for statement in self.statement(self.district(reading)), self.statement(None):
            statement["counted"] += added
            if "wh" in statement["outcome"]:
                statement["outcome"]["wh"] += added * reading.wh
        self.publish()

    def publish(self, hosts=range(1, 8), signers=range(1, 6)):
        for statement in self.statements[:-1]:
            entries = self.lists[statement["district"]]
            statement["list"] = [{"count": len(entries), "root": wire.part_root(entries).hex()}]
        summary = self.interval.copies[0][1] | {"root": wire.root(map(wire.statement_leaf, self.statements)).hex()}
        message = wire.summary_digest(summary)
        signatures = [
            {"operator": seat, "signature": self.keys[seat - 1].sign(message).signature.hex()} for seat in signers
        ]
        publication = {"signed": {"summary": summary, "signatures": signatures}, "statements": self.statements}
        bodies = {"": json.dumps(publication).encode(), "/entries": b"".join(map(b"".join, self.lists.values()))}
        for part, body in bodies.items():
            for read in self.reads(self.path + part):
                read["body"] = body if read["host"] in hosts else read["body"]

    def send_receipt(self, reading, verdict, seats, at):
        report, code = self.id_of(reading), wire.VERDICTS.index(verdict)
        group = wire.digest("answer leaf", wire.u64(reading.meter), report)
        fingerprint = self.good.committee(reading.interval).fingerprint
        signed = wire.digest(
            "answer", fingerprint, wire.u64(reading.interval), b"\1", group, wire.u8(code), wire.u32(1)
        )
        verdicts = [struct.pack("<BBI", seat, code, 1) + self.keys[seat - 1].sign(signed).signature for seat in seats]
        receipt = struct.pack("<IQQ32s", 0, reading.meter, reading.interval, report)
        receipt += wire.listed([b"\0\1" + wire.listed([]) + wire.listed(verdicts)])
        self.files.packets.append(Packet(at, at, True, 1, CLIENTS, PORT, 1, b"\x50\x45\0\0\xff\4\3" + receipt))

    def answers(self, change):
        """Changes each datagram that went to a meter."""
        self.files.packets = [change(it) if it.receiver == CLIENTS else it for it in self.files.packets]

    def delay_totals(self, seconds):
        for read in self.reads(self.path):
            read["at"] += seconds


@breaks("B1")
def a_saved_reading_is_left_out(it):
    it.relist(it.early(), 0)


@breaks("B2")
def a_reading_is_listed_twice(it):
    it.relist(it.early(), 2)


@breaks("B3")
def a_total_has_four_signatures(it):
    it.publish(hosts=[2], signers=range(1, 5))


@breaks("B3")
def a_total_has_one_signer_five_times(it):
    it.publish(hosts=[2], signers=[1] * 5)


@breaks("B3")
def a_total_is_changed_after_it_was_signed(it):
    read = it.reads(it.path)[-1]
    publication = json.loads(read["body"])
    publication["statements"][-1]["outcome"]["wh"] += 1
    read["body"] = json.dumps(publication).encode()


@breaks("B3")
def a_list_is_changed_after_it_was_signed(it):
    read = it.reads(it.path + "/entries")[-1]
    read["body"] = read["body"][:-1] + bytes([read["body"][-1] ^ 1])


@breaks("B4")
def a_district_is_off_by_one(it):
    it.statement("D00")["outcome"]["wh"] += 1
    it.publish()


@breaks("B4")
def the_system_is_off_by_one(it):
    it.statement(None)["outcome"]["wh"] -= 1
    it.publish()


@breaks("B4")
def a_report_is_invented(it):
    it.lists["D00"][0] = it.lists["D00"][0][:8] + bytes(32)
    it.publish()


@breaks("B5")
def one_operator_has_other_signed_totals(it):
    it.statement("D00")["outcome"]["wh"] += 1
    it.publish(hosts=[3])


@breaks("B7")
def a_district_of_49_is_opened(it):
    it.statement("Forty-nine")["outcome"] = it.statement("Fifty")["outcome"]
    it.publish()


@breaks("B7")
def a_dark_district_is_opened(it):
    it.statement("Dark")["outcome"] = it.statement("Fifty")["outcome"]
    it.publish()


@breaks("B7")
def the_system_total_covers_one_lone_meter(it):
    it.statement(None)["counted"] -= 49
    it.publish()


@breaks("B7")
def a_district_is_refused_though_no_register_disowns_it(it):
    it.statement("D00")["outcome"] = {"status": "refused", "reason": "disowned"}
    it.statement(None)["counted"] -= it.statement("D00")["counted"]
    it.publish()


@breaks("B7")
def a_district_is_refused_for_disowned_meters_that_are_silent(it):
    listed = {struct.unpack_from("<Q", entry)[0] for entry in it.lists["D00"]}
    it.files.plan["disowned"] = [meter for meter, _ in it.files.plan["meters"] if meter not in listed]
    it.statement("D00")["enrolled"] *= 2
    a_district_is_refused_though_no_register_disowns_it(it)


@breaks("B7")
def a_refusal_has_the_wrong_reason(it):
    it.statement("Dark")["outcome"]["reason"] = "too_few_meters"
    it.publish()


@breaks("B8")
def totals_come_a_minute_later(it):
    it.delay_totals(60)


@breaks("B9")
def an_early_reading_is_left_out(it):
    it.relist(it.early(), 0)


@breaks("BD1")
def a_reading_is_lost_on_the_bad_day(it):
    it.files.plan["musts"] = {"lost": 0}
    it.relist(it.early(), 0)


def dying(it, count):
    """A counted reading that reached only that many machines. It is made so, since not every town has one."""
    reading = it.early()
    head = next(head for head, (sent, _) in it.good.heads.items() if sent is reading)
    reached = sorted({host for host, _ in reading.arrivals})[:count]
    it.files.packets = [
        packet._replace(arrived=None) if head in packet.payload and packet.receiver not in reached else packet
        for packet in it.files.packets
    ]
    return reading


@breaks("B10")
def a_dying_meter_that_reached_three_is_left_out(it):
    it.relist(dying(it, 3), 0)


@breaks("B11")
def a_dying_meter_that_reached_one_is_left_out(it):
    it.relist(dying(it, 1), 0)


@breaks("B12")
def a_late_reading_is_counted(it):
    it.relist(it.pick(lambda reading: judge.is_plain(reading) and reading.sent > it.interval.cutoff + 1), 1)


@breaks("B13")
def a_counted_reading_is_rejected(it):
    it.send_receipt(it.early(), "late", [1, 2, 3], it.interval.published_at)


@breaks("B14")
def late_meters_hear_nothing(it):
    it.answers(lambda packet: packet._replace(arrived=None) if packet.sent > it.interval.cutoff else packet)


@breaks("B14")
def a_good_reading_is_called_invalid(it):
    it.send_receipt(it.early(), "invalid", [1, 2, 3], it.interval.published_at)


@breaks("B14")
def a_meter_that_stops_at_its_answer_is_wrongly_called_invalid(it):
    a_good_reading_is_called_invalid(it)
    for claim in it.files.plan["claims"]:
        claim["ended"] = it.interval.published_at


@breaks("B14")
def late_meters_give_up_early(it):
    late_meters_hear_nothing(it)
    for claim in it.files.plan["claims"]:
        claim.update(ended=it.interval.published_at, patient_until=it.interval.close + 120)


@breaks("B15")
def totals_never_come(it):
    it.files.reads = [read for read in it.files.reads if not read.get("path", "").startswith(it.path)]


@breaks("B16")
def the_restarted_node_lacks_a_list(it):
    for read in it.reads("/v1/intervals/0/entries"):
        read["status"] = 404 if read["host"] in it.good.struck_by("kill") else 200


@breaks("B16")
def the_restarted_node_never_acks_again(it):
    it.answers(lambda packet: packet._replace(arrived=None) if packet.sender in it.good.struck_by("kill") else packet)


@breaks("B17")
def a_reading_beyond_its_class_is_counted(it):
    beyond = [reading for reading in it.interval.readings if reading.wh >= 2**40]
    if beyond:
        it.relist(beyond[0], 1)
    else:
        # One town in 16 has none.
        it.files.plan["readings"][it.good.readings.index(it.early())]["is_valid"] = False


@breaks("M1")
def three_operators_acks_do_not_verify(it):
    it.answers(lambda packet: packet._replace(payload=packet.payload[:-9] + bytes(9)) if packet.sender <= 3 else packet)


@breaks("M2")
def a_meter_stays_with_a_dead_relay(it):
    it.files.plan["route"], dead = "--relayed", it.good.struck_by("kill")

    def held_up(packet):
        is_meant = packet.arrived and not dead & {packet.sender, packet.receiver}
        return packet._replace(sent=packet.sent + 12, arrived=packet.arrived + 12) if is_meant else packet

    it.files.packets = list(map(held_up, it.files.packets))


@breaks("M3")
def answers_come_long_after_the_totals(it):
    it.answers(lambda packet: packet._replace(arrived=packet.arrived and packet.arrived + 70))


@breaks("M4")
def answers_are_longer_than_requests(it):
    it.answers(lambda packet: packet._replace(payload=packet.payload + bytes(800)))


@breaks("R1")
def a_command_prints_another_total(it):
    command = it.command("totals", "--csv", "--interval", it.interval.number)
    wh = it.statement("D00")["outcome"]["wh"]
    command["output"] = command["output"].replace(f",{wh},", f",{wh + 1},")


@breaks("R2")
def an_old_total_is_given_as_the_latest(it):
    it.command("totals", "--csv")["began"] += 300


@breaks("R3")
def an_audit_fails(it):
    it.command("audit")["code"] = 1


@breaks("R4")
def an_honest_operator_is_accused(it):
    it.reads("/v1/evidence")[0]["body"] = json.dumps(
        [{"interval": 0, "kind": "fork", "accused": "operator 2"}]
    ).encode()


@breaks("R5")
def a_mirror_denies_while_its_node_is_down(it):
    for read in it.files.reads:
        if read.get("status") == 503:
            read["status"] = 404


@breaks("R6")
def a_stub_holds_a_nonce(it):
    read = it.reads(it.path + "/stubs")[0]
    read["body"] = read["body"][:-16] + next(iter(it.good.heads))[22:]


@breaks("R6")
def a_log_holds_a_reading(it):
    it.files.logs["node-1.log"] += f"wh={SENTINEL_WH}\n"


@breaks("E1")
def a_district_shrinks_off_the_record(it):
    it.statement("Dark")["enrolled"] -= 1
    it.publish()


@breaks("E2")
def a_change_is_not_adopted(it):
    it.files.events.insert(0, {"what": "chore", "name": "a rotation", "is_done": False, "why": "no answer"})


@breaks("E3")
def a_home_among_disowned_meters_is_opened(it):
    it.files.plan["disowned"] = [meter for meter, district in it.files.plan["meters"] if district == "D00"][1:]
    it.statement("D00")["enrolled"] *= 2
    it.publish()


@breaks("E3")
def a_whole_district_is_refused_as_disowned(it):
    it.statement("Fifty")["outcome"] = {"status": "refused", "reason": "disowned"}
    it.publish()


@breaks("E3")
def a_whole_district_in_a_depot_is_opened(it):
    it.files.plan["disowned"] = [meter for meter, district in it.files.plan["meters"] if district == "Fifty"][1:]


def disown_one(it, district):
    """One listed meter of 60 is disowned, which is too few to expose its district."""
    it.files.plan["disowned"] = [next(meter for meter, name in it.files.plan["meters"] if name == district)]
    it.statement(district)["enrolled"] = 60
    it.publish()


@breaks("E4")
def one_disowned_meter_makes_up_a_districts_fifty(it):
    disown_one(it, "Fifty")


@breaks("E4")
def one_disowned_meter_makes_up_the_pools_fifty(it):
    disown_one(it, "Forty-nine")


@breaks("N1")
def a_node_crashes(it):
    it.event("ending").update(what="exit", code=101)


@breaks("N2")
def a_process_does_not_stop(it):
    it.event("stopped").update(code=None, took=math.inf)


@breaks("N3")
def a_node_grows(it):
    it.event("ending")["peak_mb"] = 2000


def serve_calendar(it, first, signers=5):
    days = wire.listed([(56).to_bytes(2, "little")])
    calendar = bytes(96) + wire.u64(first) + bytes(16 + 4) + days + bytes(4) + wire.u32(56) + wire.u32(0)
    message = wire.digest("calendar", calendar)
    approvals = [key.verify_key.encode() + key.sign(message).signature for key in it.keys[:signers]]
    body = wire.u8(wire.FILE_VERSION) + calendar + bytes(64) + wire.listed(approvals)
    it.files.reads.append(it.reads(it.path)[0] | {"path": "/v1/calendars?from=0", "body": body})


@breaks("DB5")
def two_calendars_share_one_interval(it):
    serve_calendar(it, 0)
    serve_calendar(it, 55)


@breaks("DB5")
def a_calendar_has_four_signatures(it):
    serve_calendar(it, 0, signers=4)


def bill(it, rows, import_kwh=0):
    """The record has no office, so this gives it one, and a meter that states an empty week."""
    statement = {"import": [{"kwh": import_kwh}], "export": [], "receipt": "signed"}
    key = it.keys[0].verify_key.encode().hex()
    event = {"what": "billed", "at": math.inf, "key": key, "week": [], "held": {"1": statement}, "rows": rows}
    it.files.events.insert(0, event)


@breaks("DB9")
def a_receipt_has_no_row(it):
    bill(it, [])
    sealed, head = bytes(wire.SEALED), b"\0\0\xff\4\5\2"
    signature = it.keys[0].sign(wire.digest("statement receipt", sealed)).signature
    it.files.packets.append(Packet(1, 1, True, CLIENTS, OFFICE, 1, PORT, b"\x50\2" + head + sealed))
    it.files.packets.append(Packet(2, 2, True, OFFICE, CLIENTS, PORT, 1, b"\x50\x44" + head + signature))


@breaks("DB9")
def a_statement_is_stored_twice(it):
    bill(it, [[1, 0, 0]] * 2)


@breaks("X18")
def a_statement_is_too_large(it):
    bill(it, [[1, 1, 0]], import_kwh=1)


@breaks("X23")
def the_office_holds_other_figures(it):
    bill(it, [[1, 1, 0]])
