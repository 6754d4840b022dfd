# Overlaps that last, and turns for dated rows

**Current.**

## The problem

An overlap ended when the next change held. `roster sync` held its own rows back to protect it, but [a handover](bugs/bug-rotation-cuts-swap-short.md), [an announcement](bugs/bug-announcement-lifts-swap-guard.md) or a change by hand got past that.
At worst an overlap of twelve intervals shrank to one.

## Options

| option | why not, or why |
|---|---|
| Nodes sign for nothing else until an overlap has begun | No new format. But swaps could then come only once in a notice, dated rows and a stolen key's would be up to 11 intervals late, and either the utility could put a handover off for ever or the handover would make a swap late. |
| Give tag 4 the longer meaning | No new format. But stored histories would bring former keys back, old and new nodes would number slots differently with no error, and an old auditor would blame honest operators. |
| Use a new tag only where the old one would lose readings | Old readers would work until some rotation's day, and the rule would need two more tags. |
| **A new tag for every overlap** | Stored histories keep their meaning, and an old program stops with an error. Everything that reads the history must be upgraded before the utility's tools. |

An overlap does not end by the clock, since a stall could hide all of it. It ends when a change holds that was adopted once it had begun.
Nodes adopt such a change when the newest overlap begins. One for each overlap would make each exactly a notice long, but could double the three coming terms, each of which needs every meter's pads in a stall.
So among other swaps an overlap lasts 12 to 23 intervals.

A meter has one former slot. If it is swapped twice in a notice, the first device gives way to the second.

Since overlaps now chain, the register is held against each roster in between that has a row which is changed again, and not only against the oldest and the newest.

## Turns

Nodes sign for rows only while fewer than three changes have yet to hold, and the end of an overlap and a handover count.

| option | why not, or why |
|---|---|
| Raise that limit | It bounds a node's memory. |
| Take along every new meter that is due within a third of a notice | Simple, but early where there is no need, and blind to the operators' own changes. |
| **Plan all turns ahead, in each interval** | Swaps choose first. New meters make sure of one turn in the notice before their dates. Removals and moves come next, then exact turns for new meters, and undated rows last. |

A removal is never early, since that loses readings. So four removals at different times within a notice cannot all hold, and the command says which will not.
