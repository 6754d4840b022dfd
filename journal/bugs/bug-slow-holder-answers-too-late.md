# slow-holder-answers-too-late: a holder with slow jobs only answered requests that had been given up

**Fixed.** A reading that reached only an operator whose every job took a second was left out, though that operator had checked it in time.

**How it showed.** In an attack on the argument of [stalled-lone-holder](bug-stalled-lone-holder.md).

**Cause.** A request waited for up to five jobs, and its peers gave it up after 2 s. So the holder only ever answered requests that were no longer open.

**Fix.** Three cures were built, and run on a holder that was twelve jobs behind, and began a second after the cutoff. The table has the slowest jobs with which the report counted, of those tried. The two liars are served first, and keep the report.

| | no liars | two liars | |
|---|--:|--:|---|
| Before | 0.4 s | under 0.4 s | |
| After the cutoff, eight replies of a peer that is still checking are taken though their requests were given up. | 1 s | under 1 s | kept |
| Once five lanes have ended, each peer's first request for a lone report goes before the holder's checks. | 2 s | under 1 s | kept |
| Both | 6 s | 2 s | |
| Both, and the holder names its lone reports to its peers unchecked. | 9 s | 3 s | not kept |

The third spares the holder just one job, and has it serve reports whose signatures it has not checked. One badly signed report, which any hacked meter can send, then had a peer take the honest holder for a forger, and ask it for nothing more.
To excuse such forgeries would take a new message and a new allowance for liars, and would still not help a holder that runs no job.

**Test.** `a_holder_whose_every_job_takes_a_second_hands_over_what_only_it_has` fails if either kept cure is taken out. `each_peer_takes_only_one_job_out_of_turn_from_a_lagging_holder` and
`the_reply_to_a_lost_request_is_taken_once_from_its_peer_with_no_more_than_was_asked_and_earns_no_room` have their bounds. [Every late reply is now taken](../scheduling-rounds.md), and not only eight.

**Cost.** In an interval, a lagging operator's lane may end up to six jobs later, one for each peer. Each liar can have eight more replies checked, in the share of the jobs that peers have anyway. No wait and no format has changed.

**Attack.** Nothing broke. `replies_to_requests_that_were_given_up_count_no_late_report_and_hold_up_no_total` has each reply come three times, before the seals, as they are made or after the totals, and once with a late report in it.
The late one never counted, a report that was left out had at most two acks, nobody was accused, and the totals were out 10 s after the cutoff. The table's 2 s beside two liars was measured again, and held with two lone reports too.
The tests fail without either cure, and without the bound on jobs out of turn. Only read: forged replies to requests that were given up, and the bound on the queue of jobs. No real nodes were run.
