# A full mesh whose timetable has no quiet time loses readings to a rotation

**Open.** If the cutoff is within an eighth of an interval of the next close, a full mesh beside two dead operators loses up to 10% of its readings during a rotation. Some meters then lack the handover when it holds, and lose every reading until they have it. The ceremony now refuses such a cutoff if it is told of the mesh, but for a rotation that keeps the running one. So it is left to deployments that have it already, which should choose a shorter one at their next rotation.

**Found by** the model of whole devices, with 40 meters on 2 kbit/s and a cutoff of 880 s. Eight seeds lost 2 to 36 of 560. Before [the single sender](../one-sender.md) that case lost 10 of 440. With its first build, two seeds lost none, and what changed since was not found.

**Cause.** By reading, such a timetable counts as quiet throughout, so the budget's 70% of the link comes on top of the readings and their receipts. The queue then holds up answers with the time, and further requests for it take up to 5,000 of the 5,625 bytes that a meter has in an interval.

**Tried.** Not to ask for peers' fresh times on a tight link lost 5 to 38, so those are not the cause. A smaller budget is worse, since fewer meters get the handover: a mean of 14 at 70%, 18 at 60%, 35 at 50% and 70 at 30%.

One attempt to keep upkeep out of the window failed, and neither its code nor its figures survive. These were played since, on eight seeds. [The patch](../../experiments/fresh-times-without-quiet-time.patch) has both.

| | lost of 520 | mean |
|---|--:|--:|
| as it is | 12 to 54 | 27 |
| The quiet time begins 14 s after the window. | 4 to 12 | 6.5 |
| Once one operator has signed a nonce, the others are asked 4 s apart, whatever is open. | 0 to 11 | 2.3 |
| both | 0 to 10 | 4.1 |

So the cause is the search for [fresh times](../../docs/wire-format.md#signed-times), which such a cutoff needs. The budget holds each request to a dead operator open for 16 s, the nonce ages meanwhile, and the ceiling that it gives is too loose to last. The second row breaks the rule of one request at a time, and none loses nothing, so none was kept.

**Test.** `a_timetable_with_no_quiet_time_loses_nothing_to_a_handover` is expected to fail. `a_plan_makes_room_for_the_fullest_mesh_or_is_refused` has the refusal.
