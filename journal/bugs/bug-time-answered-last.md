# time-answered-last: meters that returned from an outage waited for the time, and never sent

**Fixed.** In a carrier's return of five million meters, 1.7 to 2.4% of the readings were lost on a link that meets the sizing table. Their meters were still waiting for the time at the cutoff.

**Found by** an independent test of d9c22dcf, on a scaled-down network whose switch played the node's queue. Of the 788 lost readings that it traced, 787 had never been sent.

**Cause.** A node answered requests for the time and for handovers only when no receipt or notice waited, and in a burst one always does. A meter that has been away signs nothing until it has the time.
A gateway did the like: it deferred each request for the time that was not padded in full until its socket was empty, behind polls and junk.

**Fix.** The node's sender has three queues, which share its pace by start-time fair queueing: 4 parts for responses, 3 for the time, and 1 for handovers. A kind that has nothing waiting gives its share to the others.
A gateway answers up to 16 short requests for the time at once in each batch of 64 datagrams, and defers the rest as before. In both, a request for no bytes of a handover counts as one for the time, since a meter may begin with it. No meter changes.

| option | why not |
|---|---|
| The time before all else. | It takes no ticket, so a stranger could stop all receipts. |
| The time among the urgent responses. | The same, for 250 ms at a time. |
| Take turns, a batch each. | Receipts come in batches of a few, so strangers would get nearly all. |
| One queue for the time and for pieces, as before. | A fleet that fetches a handover would fill it, with answers that are several times as long. |
| Leave the pieces last. | A meter whose outage spanned a handover would be lost in the same way. |

Three parts in seven are 48,000 answers a second on eight cores. By calculation, 2.5 million meters that each ask three operators within 30 s need 36,000.

**Tests.** `a_returning_meter_is_answered_before_a_backlog_of_receipts` has the real sending thread and socket. `strangers_get_half_of_the_link_at_most_and_no_kind_of_request_shuts_out_another` has the shares, and
`nor_does_a_short_request_for_the_time_but_only_within_a_share` has the gateway. All three fail without the fix.

**Cost.** Strangers who flood a node with both kinds of request can now take half of its pace from the receipts, where they took none. Reports are admitted all the same. A flood at a gateway gets a quarter of its requests answered.
