# unseen-outage: a meter that is not told of an outage still signs 0 Wh

**Open.** Whoever switches off 49 neighbours reads a home in the total, if their meters run on and are not told. Home Assistant, CSV and some telegrams never tell. Power the reader from the home's own supply, so that an outage stops it.

**How it showed.** It is what is left of [switched-off](bug-switched-off.md). It also holds if every telegram that tells is kept from the meter. [A failure that is counted during a restart](bug-outage-during-restart.md) is now seen.

**Cause.** In the registers alone, a home that is switched off looks like one that uses nothing.

**Tried.** No fix is possible for the rest. A home that is switched off for all but a moment gives the samples of one that uses a few Wh, so a meter can only refuse all readings below some limit.
That silences honest meters. And who reported is public, so it would tell everyone whether one home is below the limit in each interval, with no attack at all. Refusing only after a gap in the telegrams is no better:
if that depends on the registers, whoever makes a gap learns the same, and if not, a source that sends once in each interval is never counted.

**Test.** `a_home_that_is_switched_off_unseen_gives_no_reading` is expected to fail.

**Cost.** None.

**Attack.** The argument was checked by reading, and holds.

**Closed as a limit.** Neighbours hide a reading only as far as their own readings are unknown, and only down to the step of their registers. [The limits](../../docs/limits.md) say what to do. Nothing in the product changed. What was expected to fail now passes, and pins the edge: `a_home_that_is_switched_off_unseen_gives_no_reading` became `a_home_that_is_switched_off_unseen_gives_no_reading`.

**Judged again.** An independent reading [did not uphold this as a limit](../limits-judged-again.md#not-upheld), and names a fix to try. Its test now demands the right outcome, and is expected to fail.

**Looked at again.** To take a silence of two minutes for an outage costs a reading at each slow restart of Home Assistant or a broker, and power for a moment every 119 s defeats it. It was not built.
