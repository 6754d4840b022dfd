# Late through a gateway

**Current,** but an upload that lies in its socket at the cutoff [is no longer late](bugs/bug-paused-uploads.md).

## The problem

One run of the campaign, `lie-probe` through gateways, told 2,176 readings `late` that had been sent over 250 ms before the cutoff. The machine was overloaded.
We [suspected](fault-campaign.md#on-the-final-code) the round trip in which a gateway asks about tickets. That run left no timings, so we made the failure again.

## Where the time goes

We preloaded a library into the unchanged programs of 0.2.0. It noted the time of each system call whose bytes held one of an eighth of the meters' numbers.
The scenario was the same, with 15,000 meters in place of 50,000, on 4 cores of a machine whose load was 170 to 370 for 32 cores. That is far worse than in the original run.

Eight of nine runs lost readings. Of the 1,851 traced readings that were sent in time and told `late`:

| at the cutoff, the reading was | readings |
|---|--:|
| still in the gateway, which had not yet written it to three honest nodes | 1,263 |
| written to three honest nodes' sockets, but not yet read there | 588 |

Both are waits for a core. In the six runs where we looked, the gateways' threads ran for 8 to 10 s and waited to run for 196 to 333 s. The slowest 1% of datagrams lay in a gateway's socket for 0.6 to 6.5 s.

**Our suspicion was mostly wrong.** Only 202 of the 1,851 had been vetted. Vetting does add to the wait, since trust is repaid only when a reading is saved, and so runs out when acks are slow.

The first row is rightly late, since such a reading had reached no operator. The second is our fault: a reading is on time if it reaches the machine, however busy that is.
The direct path has neither wait. The kernel stamps its datagrams, and their readers have a raised priority.

## What we tried

Each variant ran at the same time as an unchanged control, on the same cores.

| raised priority for | readings lost, in three runs | lost in the controls |
|---|---|---|
| the gateway | 0, 2,297, 3,595 | 526, 809, 23 |
| the gateway, and always the nodes' upload threads | 0, 0, 0 | 8,779, 1,409, 181 |
| **the gateway, and the upload threads just before the cutoff** | 0, 0, 0 | 2,899, 1,040, 0 |

The obvious fix, the first, only moved the wait to the nodes, which shared the cores. The second lets strangers' uploads starve a round, and one of its runs missed the deadline, as did its control.

So a gateway's relaying threads run at niceness -10, and a node's upload threads do for the last 3 s before a cutoff, or for a quarter of a short timetable. All three runs of that passed every rule.
The campaign's rule and its scenario are unchanged. The run with 50,000 meters has not been repeated.

## What is left

- An upload is still stamped when it is read. A priority shortens that wait, and does nothing where a process may not raise its own.
  The exact cure is the kernel's stamp on TCP, with admission waiting for every connection that holds earlier bytes. That wait needs a bound which no sender can stretch, and we have not designed one.
- A flood of uploads can now take a node's cores for those 3 s. We have not measured what that costs.
