# A node that has never read its register

**Current.**

A district's discount is the third highest of five sealers' figures, so it lies between two honest ones. That holds only if each honest sealer has a figure. A node with a register that it has never read has none.

| what such a node does | one of them, beside two liars | three of them, and no liar |
|---|---|---|
| It names no meter. | Three figures are 0, and [a home is read](bugs/bug-unread-register-gives-cover.md). | the same |
| It disowns every meter. | Three figures are as high as can be, and every total is refused for good. | the same |
| It seals with "unknown", which the decision leaves out. | Two honest figures stand against two false ones, and nobody can tell which are which. | Two figures may be left, and both could be liars'. |
| It waits for a time, and then names no meter. | the first row, for whoever can keep a register down that long | the same |
| **It runs no round.** | If the liars take part, the discount is right. If not, totals wait. | Totals wait. |

Only the last is never wrong, and it changes no message. Any five sealers then have three honest figures, however many nodes wait. With two waiting nodes and two liars, the five who are left are three honest ones and the liars, and the discount is still between two honest figures. The liars can then delay totals, as they can beside any two absent operators. They cannot make a node wait, since it goes by its own register alone.

No rule lets totals go on with three such nodes of seven. The other four may be two honest operators and two liars. "The registers disown 49 and the liars say none" then looks like its reverse, and one calls for a refusal while the other calls for a total.

The wrong guess was that a register which fails is different from one that hangs. The first fix waited for a read to end, in either way. So a 503 leaked, and silence [stopped totals](bugs/bug-hung-first-register-stops-totals.md).

## What counts as read

[A snapshot](register-snapshots.md) in the data folder does, however old. So a node that has read its register once carries on through any later failure or restart. The copy beside the keys does not count, since [it knows nothing of a mass that waited](bugs/bug-stale-copy-passes-for-check.md).

Further workers do not wait. One that hears nothing from its lead vouches for no meter, and the leads' counts bound the discount, as when a lead is down.
