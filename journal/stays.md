# Stays: how `submit` follows a handover on a tight link

**Current.**

**Problem.** A handover costs a meter some 20 kB, since three operators must each serve it. A tight link has room for that only in the quiet time, and [`submit` had ended by then](bugs/bug-submit-meets-rotation-unprepared.md).

## The rule

- The meters take turns by their keys. The period is as many intervals as let searches take half of the quiet time, and at most half a notice. A turn that falls on an interval without a run passes to the next run.
- In its turn, a run *stays* after its outcome. It asks until its gateways and three operators have denied a handover.
- If one has a handover or an announcement, it waits for a random moment after the link's receipts, and then makes the whole search without a rest.
- Outside a stay it searches only in haste, for a reading that is refused, and a search that has not saved that reading by its cutoff is left to the stay.
- It never stays while its caller could send something that counts: not before the cutoff without an answer, and not once the next interval has closed.

## Options

| | why not |
|---|---|
| keep in the folder who has served what, and stay for one turn at a time | It needs a new record on which the defence against rival handovers rests, and three long runs for one. Not built. |
| stay as long as `run` would need | That is an hour, and holds up a script's next readings. Not built. |
| fetch in the window | The fullest link has 1,000 bytes a meter there. |

## What went wrong

These are readings lost in the model of a collector, on 15 kbit/s beside two dead operators.

| | 60 meters | 200 meters |
|---|--:|--:|
| before | all, after the rotation | |
| every run stays | 0 | 199 in each interval |
| and no run begins a search that it cannot finish | 0 | 180 in each |
| **and they take turns** | 0 | 0 |

The first two were an accident. A turn passed to the next run if the meter kept no reading for its interval, and the model's meters keep none. It now also looks at what is spent.

When an outage had hidden the handover, 190 of the 200 still never recovered. Their haste went on after the cutoff, and their stays began only when their patience ended, all in the last three minutes. Both now change at the cutoff, and all count again within seven intervals.

## Cost

Now and then `submit` ends minutes after it has printed its outcome. [The note of its try](retries-of-submit.md) is removed before the stay. The first version kept it, so a kill in the stay had the next reading taken for a retry, and lost it. The price is that a command which is killed after it has printed a final outcome, and is repeated after the next close without `--interval`, is a new reading.

A stay holds the folder's lock only for each step, as any run does. A script that submits for several meters of one tight link in turn is held up by a stay, so each must start by itself. A liar can make each stay last until its moment.

A timetable with no quiet time has no stays. Its runs ask at once, as before.
