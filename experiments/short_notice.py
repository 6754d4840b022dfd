"""Tries cures for a handover that a partition hides, on every timing of a small model. See journal/bugs/bug-short-notice.md.

Time is counted in closes. A decision is taken in one interval, and becomes public then or at any later time. A meter
knows of it a notice after that, and perhaps sooner: liars can show it from when it was taken.
No cryptography is modelled.
"""

from itertools import product

NOTICE, END = 2, 12
OLD, NEW = "old", "new"


def timings(taken):
    """Each pair of when a decision becomes public, and when the meter knows of it."""
    return [(public, known) for public in range(taken, END) for known in range(taken + 1, public + NOTICE + 1)]


def fixed_start():
    """Each design gives, for each run, its first interval and the committees that the meter deals an interval to."""
    for _, known in timings(0):
        yield NOTICE, lambda k, known=known: {NEW if k >= max(known, NOTICE) else OLD}


def dropped_if_late():
    for public, known in timings(0):
        yield (
            NOTICE if public == 0 else END,
            lambda k, known=known: {NEW if k >= max(known, NOTICE) else OLD},
        )


def start_fixed_by_a_second_decision():
    for public, _ in timings(0):
        for _, known in timings(public):
            start = public + NOTICE
            first = max(known, start)
            yield start, lambda k, first=first: {NEW if k >= first else OLD}


def announced_first(wait=NOTICE):
    """Nobody votes for the handover until its announcement has been public for so long. It may never be adopted."""
    for (public, heard), taken in product(timings(0), range(END + 1)):
        for _, known in timings(taken) or [(END, END)] if taken >= public + wait else []:
            start = taken + NOTICE

            def deals(k, heard=heard, known=known, start=start):
                if k >= known:
                    return {NEW if k >= start else OLD}
                return {OLD, NEW} if k >= heard else {OLD}

            yield start, deals


def announced_without_waiting_to_be_public():
    return announced_first(wait=-END)


def announced_first_with_no_wait_once_public():
    return announced_first(wait=0)


def announced_first_to_a_deafened_meter(wait=NOTICE):
    """The stall that hides the handover also keeps the meter from asking, as when all nodes are paused."""
    for (public, heard), taken in product(timings(0), range(END + 1)):
        if taken >= public + wait:
            yield (
                taken + NOTICE,
                lambda k, heard=heard, taken=taken: {OLD, NEW} if heard <= min(k, taken) else {OLD},
            )


def the_same_with_no_wait():
    return announced_first_to_a_deafened_meter(wait=0)


def announced_first_to_a_slow_meter():
    """It has time for one report before the cutoff, and so for the committee that it believes to be in charge."""
    for start, deals in announced_first():
        yield start, lambda k, deals=deals: {OLD} if OLD in deals(k) else {NEW}


def ceded_if_nobody_knew():
    """The new committee gives an interval back if no meter dealt to it. Another meter may have heard sooner."""
    for public, known in timings(0):
        # Once it is public, a meter that deals to the old keys is refused, and deals again at once.
        first = max(min(known, public + 1), NOTICE)
        for other in range(1, known + 1):
            yield (
                min(max(other, NOTICE), first),
                lambda k, first=first: {NEW if k >= first else OLD},
            )


def counted_until(end, known):
    """Until `end`, a report that is dealt to the old keys is as good as one that is dealt to the new committee."""
    return lambda k: {NEW} if k >= max(known, NOTICE) else {OLD, NEW} if k < end else {OLD}


def old_keys_count_for_another_notice():
    for _, known in timings(0):
        yield NOTICE, counted_until(2 * NOTICE, known)


def old_keys_count_until_a_second_decision():
    """Nobody votes for it until the handover is public. No meter needs to hear of it, so it may stay hidden."""
    for public, known in timings(0):
        for taken in range(public, END + 1):
            yield NOTICE, counted_until(taken + NOTICE, known)


DESIGNS = [
    fixed_start,
    dropped_if_late,
    start_fixed_by_a_second_decision,
    announced_without_waiting_to_be_public,
    announced_first,
    announced_first_with_no_wait_once_public,
    announced_first_to_a_deafened_meter,
    the_same_with_no_wait,
    announced_first_to_a_slow_meter,
    ceded_if_nobody_knew,
    old_keys_count_for_another_notice,
    old_keys_count_until_a_second_decision,
]
for design in DESIGNS:
    runs = [any((NEW if k >= start else OLD) not in deals(k) for k in range(END)) for start, deals in design()]
    print(f"{design.__name__}: {sum(runs)} of {len(runs)} runs lose a reading")
