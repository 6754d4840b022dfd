# The manual

**Current.**

## The problem

`docs/` had 114,900 words in 35 pages, and read as a specification. In a trial from within the project, reaching a first total took six pages with 23,600 words.
That trial could not find how to replace a meter, add workers or choose an interval.

## The options

| option | why, or why not |
|---|---|
| Shorten every sentence, and keep every rule in place. | The sentences were already too dense. The length came from the number of rules. |
| Delete the fine rules, since the code has them. | The code has the rules, but often not their reasons, and never in one place. |
| Put them in a second folder of reference pages. | Each subject would have three homes. |
| **Keep what a user acts on, and move the rest to the subject's journal entry.** | Chosen. The reasons for the design are there already. |

Nineteen pages and the index, with 50,500 words, became nine and the index, with 21,500. **The project as a whole is hardly shorter:** some 24,000 words moved to the journal, nearly all unchanged, so they are as dense as they were.
They are in closing sections named "Reference", and partly repeat the manual. A package does not include the journal, so links to them work only in the repository.

## Where each page went

| page | words | takes in |
|---|--:|---|
| overview | 1,300 | fitting-in |
| start | 1,800 | installing, pilot, and the first steps of ceremony and operating |
| operating | 3,000 | what an operator must know of ceremony, epochs and mirror; other systems and containers |
| runbooks | 5,100 | daily-work, and the procedures of operating, ceremony, epochs and office |
| billing | 2,700 | office |
| reading | 2,650 | api, auditing, control-room, feed and areas |
| home-assistant, threat-model, glossary | 750, 2,450, 1,450 | |

New are the steps for adding workers and for choosing the interval and the cutoff, a table of what changes at 5 and 30 minutes, and advice on Kubernetes. The last two come from the settings and the code, and have not been run.

## Where the rest went

| kind of thing | now in |
|---|---|
| options, fields, settings' defaults, alerts' thresholds | `--help`, `/openapi.json`, `deploy/node.toml` and the rules' files |
| a ceremony's cryptography, files, refusals and messages | [roll call](roll-call.md#reference), [rotation](rotation.md#reference) |
| how a change is adopted, the rules for registers and approvals, and the limits of changes | [certified changes](certified-changes.md#reference), [handovers](announced-handovers.md#reference), [the roster's file](roster-sync.md#reference) |
| the public folder's formats, and what a broken mirror can do | [mirror](mirror.md#reference) |
| metrics' labels, the output of `status`, and each limit on callers | [silent outages](silent-outages.md#reference), [strangers](strangers.md#reference) |
| lost and full disks, forced seals, and each way for a node to contradict itself | [disks](disks.md#reference), [stalls](stalls.md#reference), [anchor](anchor.md#reference) |
| when a node signs a calendar; faulty registers, and the variants of billing that leak | [standing calendars](standing-calendars.md#reference), [statements](statements.md#reference) |
| estimates, the reconciliation's allowances, the office's views and formats, and its benchmark | [office](office.md#reference), [its journal](office-journal.md#reference), [displays](displays.md#reference), [whole districts](whole-districts.md#reference) |
| paging, proofs of inclusion, the format of bundles, and the page's states | [API](reading-api.md#reference), [staleness](staleness.md#reference), [auditing](auditing.md#reference), [control room](control-room.md#reference) |
| the feed's messages, areas' columns, and spreadsheets' variants | [feed](the-feed.md#reference), [districts](districts-from-the-network.md#reference), [real inputs](real-inputs.md#reference) |
| a meter's checks on time and on sensors, and the edges of "on time" | [meter clocks](meter-clocks.md#reference), [Home Assistant](home-assistant.md#reference), [the cutoff](the-cutoff.md#reference) |
| making a release, working on the page, and what the packages' tests leave out | [contributing](../CONTRIBUTING.md), [packages](packages.md#reference) |
| opening the files of early builds | [the changelog](../CHANGELOG.md#upgrading-from-98886d6b) |

## How it was checked

Each old page was compared with the new text again, and a script listed the old pages' options, names, links to bugs and figures with units that were left nowhere. Some twenty small things came back, such as what `inherit` leaves out.

Four statements were out of date. Bundles are of version 4, and not 3. A reading costs a meter 0.8 kB, and not 1.4. The firmware takes 236 KB, and not 246. The default notice is three hours, which is 12 intervals only if they are quarter hours or longer.

`tests/packages/test_guides.py` runs the commands of `docs/start.md` as far as a total through a gateway. On one core it passed once, and failed once while other work shared that core.
It had its total then, but its last check found no `spool-` file to try. A node deletes that file some 10 s after the totals, so the check seems to race with it.

The steps to an invoice were followed on seven nodes with 65 made-up homes, at 2 s an interval. All 65 stated, the district closed, and a home's check passed, though each home's 112 Wh round to 0 kWh.
That found one gap: `interval_hours = 3` is refused in Brussels' time zone, and works in UTC.

## The pages of the design

Seven pages with 33,500 words became five with under 18,000. This time the text was rewritten, and only some 450 words moved to the journal.

| what went | where it is |
|---|---|
| the range proof and the verifier | [one page](../docs/cryptography.md), with both proofs unchanged |
| resource bounds | [scaling](../docs/scaling.md#resource-bounds), and their tests' names in [a list](../tests/promises/BOUNDS.md) |
| the runs behind the sizing table | [five million](five-million.md#the-runs) |
| a meter's exact waits, the rebuilding of compact batches, the windows for requests, the order of proposed seals, the bounds on limbs, the lists of parts and threads, and the smallest queues | the code and its comments |

The wire format shrank least, from 11,500 words to 8,000, since a client must still be written from it alone. Its formulas were copied by a script. Another found every hash tag and route of the old page in the new one, and every tag in the code.

Four statements were out of date. A report takes 426 bytes on the wire, and not 750. A stub takes 160 on disk, and not 150. A short cutoff no longer turns relays off. And the page did not say that early statements were signed without `carried`.
The rule of 1,500 bytes a meter for an operator's link dates from the long report. It stays, since nodes ration their replies by it.

## Meters, testing and the promises

Ten pages with 32,600 words became nine with 17,900. The lab, the checker and the simulator are now [testing](../docs/testing.md) and [scenarios](../docs/scenarios.md).

| what left the manual | where it is |
|---|---|
| the promises' tests, and a few promises about a node's inner workings | [their list](../tests/promises/LIST.md), which already had most |
| options, the simulator's themes, and the table of mutants | `--help`, the comments in the simulator's `plan`, and `tests/mutants.toml` |
| results of earlier builds | [the campaign](fault-campaign.md), [the simulator](simulator.md) |
| a meter's finest timers, and its finest rules for registers | [one device](one-device.md#reference), [real meters](real-meters.md#reference) |

Part of the fall is only in the count: `wc` takes a table's bars for words, and several tables became lists.
