"""Makes and checks reports, following "Making a report" in docs/wire-format.md line by line, with its names.

It is here to show that the document is enough. Never put it in a meter: its time depends on the reading.
"""

import struct
from functools import cache
from itertools import combinations
from math import isqrt

from gridsum import Invalid, group, hashing
from gridsum.errors import require
from gridsum.group import ORDER, commit, hash_to_scalar, times, times_base

P, J = 2**128 - 159, 0x57C19F8F7866F8633AC1D25B92FC83B4
B = 2**16 - 1
K = B**2 + 1
HALF_BITS = {1: 59, 2: 57, 3: 54}  # `b`, by `f`
HEADER = struct.Struct("<BIQQB")
NONCE_END = HEADER.size + 16


class Meter:
    """One meter's keys and pads for one committee."""

    def __init__(self, seed, number, f, keyset, coalition_keys):
        self.seed, self.number, self.f, self.keyset = seed, number, f, keyset
        self.x, e = hash_to_scalar("meter signing key", seed), hash_to_scalar("meter exchange key", seed)
        self.signing_key, self.exchange_key = times_base(self.x), times_base(e)
        self.pads = [
            hashing.digest("pad", keyset, struct.pack("<QH", number, bits_of(members)), times(2 * e, key))[:16]
            for members, key in zip(coalitions(f), coalition_keys, strict=True)
        ]

    def report(self, epoch, interval, digits, v):
        """The report's bytes, and every value on the way to them."""
        header = HEADER.pack(4, epoch, self.number, interval, digits - 1)
        witnesses = [witness(v >> 16 * place & B) for place in range(digits)]
        nonce = self.nonce(header, witnesses)
        masks = Masks(self, header + nonce)
        plain = masks.of_digits(lambda _: 1)
        commitments = [masks.commitment(lambda it, k=k: h(it, ORDER)[k]) for k in range(self.f + 1)]
        offsets = pack([w[k] + r[k] for w, r in zip(witnesses, plain, strict=True) for k in range(4)], 8)

        norms = []
        for *r, g, m, p1, p2 in plain:
            a1, b1, a2, b2 = factors(r)
            norms.append([(a1 * b1 + a2 * b2 + g) % P, (p1 * b1 + p2 * b2 + m) % P])
        c = small("c", masks.label, *map(pack, norms))
        for numbers, (*r, _, _, p1, p2) in zip(norms, plain, strict=True):
            a1, _, a2, _ = factors(r)
            numbers += [(p1 + c * a1) % P, (p2 + c * a2) % P]
        front = header + nonce + b"".join(commitments) + b"".join(map(pack, norms))

        proof = Proof(masks, front, offsets)
        tau = sum(proof.tags) % P
        assert proof.v(tau, lambda _: 1) == 0
        # V is affine in the masks, so a coefficient of theirs gives one of V once the constant is taken away.
        constant = proof.v(tau, lambda _: 0)
        claims = [(proof.v(tau, lambda it, k=k: h(it, P)[k]) - constant) % P for k in range(1, self.f + 1)]

        unsigned = front + offsets + pack([tau, *claims])
        signed = digest("report", stub(unsigned + bytes(64))[:-64])
        k = hash_to_scalar("signature nonce", pack([self.x], 32), self.keyset, signed)
        challenge = hash_to_scalar("signature", times_base(k), self.signing_key, self.keyset, signed)
        s = (k + challenge * self.x) % ORDER
        scalars = {name: pack([it], 32).hex() for name, it in {"x": self.x, "k": k, "c": challenge, "s": s}.items()}
        steps = {"nonce": nonce, "label": masks.label, "mask_streams": masks.streams, "c": c, "bound": proof.bound}
        steps |= {"q_t_z1_z2": [it for numbers in norms for it in numbers], "front_id": digest("front", front)}
        steps |= {"tags": proof.tags, "tau": tau, "u": proof.u(tau), "claims": claims}
        return unsigned + times_base(k) + pack([s], 32), {name: show(it) for name, it in steps.items()} | {
            "meter": self.number,
            "v": v,
            "witnesses": witnesses,
            "r": [str(it) for r in plain for it in r[:4]],
            "signature": scalars | {"R": times_base(k).hex()},
        }

    def nonce(self, header, witnesses):
        return digest("nonce", self.seed, self.keyset, header, *self.pads, *(pack(w, 2) for w in witnesses))[:16]


class Masks:
    """Those of a report that begins so. A `weight` says how much each coalition's masks count in a sum."""

    def __init__(self, meter, start):
        self.meter, self.digits, self.coalitions = meter, start[HEADER.size - 1] + 1, coalitions(meter.f)
        self.label = digest("label", meter.keyset, meter.signing_key, meter.exchange_key, start[:NONCE_END])
        self.streams = [digest("masks", pad, self.label, size=64 + 128 * self.digits) for pad in meter.pads]

    def sum(self, weight, values):
        return sum(weight(members) * it for members, it in zip(self.coalitions, values, strict=True))

    def of_digits(self, weight):
        """For each digit: r_0 to r_3, g, m, p1 and p2."""

        def read(block):
            halves = [it % 2 ** HALF_BITS[self.meter.f] for it in unpack(block[:64], 8)]
            return [halves[2 * k] + halves[2 * k + 1] for k in range(4)] + [it % P for it in unpack(block[64:128])]

        drawn = ([read(it[64 + 128 * place :]) for it in self.streams] for place in range(self.digits))
        return [[self.sum(weight, column) for column in zip(*rows, strict=True)] for rows in drawn]

    def commitment(self, weight):
        value = sum(r[0] << 16 * place for place, r in enumerate(self.of_digits(weight)))
        return commit(-value, self.sum(weight, (unpack(it[:32], 32)[0] % 2**252 for it in self.streams)))


class Proof:
    """Steps 8 to 10, which a meter and an operator both take."""

    def __init__(self, masks, front, offsets):
        self.masks, self.offsets = masks, offsets
        self.norms = [unpack(front[-64 * left :][:64]) for left in range(masks.digits, 0, -1)]
        self.bound = digest("bound", masks.label, digest("front", front))
        self.tags = [small("tag", pad, self.bound, offsets) for pad in masks.meter.pads]

    def u(self, tau):
        return small("u", self.bound, self.offsets, pack([tau]))

    def v(self, tau, weight):
        c, u, terms = small("c", self.masks.label, *(pack(it[:2]) for it in self.norms)), self.u(tau), []
        for place, (*r, g, m, p1, p2) in enumerate(self.masks.of_digits(weight)):
            (q, t, z1, z2), (a1, b1, a2, b2) = self.norms[place], factors(r)
            e = unpack(self.offsets[32 * place :][:32], 8)
            e[0] = 2 * e[0] - B
            cross = 4 * e[0] * r[0] + 2 * (e[1] * r[1] + e[2] * r[2] + e[3] * r[3])
            terms += [sum(it**2 for it in e) - cross + (q - g) - K, z1 - p1 - c * a1, z2 - p2 - c * a2]
            terms.append(z1 * b1 + z2 * b2 + m - t - c * (q - g))
        terms.append(tau - self.masks.sum(weight, self.tags))
        return sum(it * pow(u, k, P) for k, it in enumerate(terms)) % P


def split(report):
    """Its f, its front, its offsets, and tau with the claims."""
    digits = report[HEADER.size - 1] + 1
    f, rest = divmod(len(report) - 150 - 96 * digits, 48)
    require(digits <= 2 and f in HALF_BITS and rest == 0, "its length fits no committee")
    end = NONCE_END + 32 * (f + 1) + 64 * digits
    return f, report[:end], report[end : end + 32 * digits], report[end + 32 * digits : -64]


def stub(report):
    _, front, offsets, tail = split(report)
    d = sum(e_0 << 16 * place for place, e_0 in enumerate(unpack(offsets, 8)[::4]))
    public = front[1 : HEADER.size] + front[NONCE_END:][:32] + pack([d], 10)
    return public + digest("hidden", digest("front", front), offsets, tail) + report[-64:]


def failed_check(report, epoch, upload_interval, enrolled, i=1):
    """The first check that a report fails at operator `i`, or None. `enrolled` has each class's tag and `Meter`."""
    try:
        check = "format"
        version, its_epoch, number, interval, tag = HEADER.unpack_from(report)
        f, front, offsets, tail = split(report)
        limit = len(coalitions(f)) * 2 ** (HALF_BITS[f] + 1) + 2**16
        require(version == 4 and max(unpack(front[-64 * (tag + 1) :] + tail)) < P, check)
        require(max(unpack(offsets, 8)) < limit, check)
        require(interval == upload_interval, check := "interval")
        require(its_epoch == epoch, check := "epoch")
        require(number in enrolled, check := "meter")
        enrolled_tag, meter = enrolled[number]
        require(tag == enrolled_tag, check := "class")

        check = "signature"
        big_r, s = group.point(report[-64:-32]), group.scalar(report[-32:])
        c = hash_to_scalar("signature", big_r, meter.signing_key, meter.keyset, digest("report", stub(report)[:-64]))
        require(times_base(s) == group.add(big_r, times(c, meter.signing_key)), check)
        require(f == meter.f, check := "size")

        masks, (tau, *claims) = Masks(meter, front), unpack(tail)
        value = Proof(masks, front, offsets).v(tau, lambda it: at(h(it, P), i))
        require(value == at([0, *claims], i) % P, check := "proof")

        check = "commitments"
        points = (times(i**k, group.point(front[NONCE_END + 32 * k :][:32])) for k in range(f + 1))
        require(masks.commitment(lambda it: at(h(it, ORDER), i)) == group.total(points), check)
    except Invalid:
        return check
    return None


def witness(x):
    target = K - (2 * x - B) ** 2
    for y1 in range(isqrt(target) & ~1, -1, -2):
        left = target - y1**2
        for y3 in range(0, isqrt(left) + 1, 2):
            if (y2 := isqrt(left - y3**2)) ** 2 == left - y3**2:
                return [x, y1, y2, y3]
    raise ValueError("every digit has a witness")


@cache
def coalitions(f):
    return sorted(combinations(range(1, 3 * f + 2), f), key=bits_of)


def bits_of(members):
    return sum(1 << (i - 1) for i in members)


@cache
def h(members, modulus):
    """The coefficients of `h_T`, constant term first."""
    product = [1]
    for i in members:
        product = [(a - b * pow(i, -1, modulus)) % modulus for a, b in zip([*product, 0], [0, *product], strict=True)]
    return product


def at(coefficients, x):
    return sum(it * x**k for k, it in enumerate(coefficients))


def factors(r):
    return 2 * r[0] + J * r[1], 2 * r[0] - J * r[1], r[2] + J * r[3], r[2] - J * r[3]


def digest(tag, *message, size=32):
    return hashing.digest(tag, *message, size=size, series=2)


def small(tag, *message):
    return unpack(digest(tag, *message))[0] % P


def pack(numbers, size=16):
    return b"".join(it.to_bytes(size, "little") for it in numbers)


def unpack(data, size=16):
    return [int.from_bytes(data[start : start + size], "little") for start in range(0, len(data), size)]


def show(value):
    """As the vectors have it."""
    if isinstance(value, list):
        return list(map(show, value))
    return (value if isinstance(value, bytes) else pack([value])).hex()
