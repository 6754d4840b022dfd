# A meter whose UDP is blocked follows a handover too slowly

**Open.** A meter that has a gateway, cannot reach the operators and has missed a rotation takes 78 s to follow it in firmware, and with `gridsum-meter` 30 s, or one to two minutes if the gateway too is reached only by HTTP, and loses the readings whose cutoffs pass meanwhile. `--no-direct` spares `gridsum-meter` that.

**Found by** an independent test of the meters' fixes. 3acd3b40 does the same. At intervals of 30 s and a notice of 60 s, a test of the clients saw a running meter lose four readings in a row, and `submit` six. With `--no-direct` none was lost.

**Cause.** It took a gateway's word only after every operator had had its turn, and silent turns grow from 6 s to 24 s. A running meter also began its search wherever its last routine question had ended, so it could wait for them twice.

**Fixed in part,** in `gridsum-meter`, which is now in time for the default cutoff if its datagrams reach the gateway. While a reading waits, each operator's turn after a gateway's offer begins with a short question to all operators. If four such turns pass with no answer from any, the other three are left out. Any answer gives each its turn as before. A search that a refusal begins starts at the gateways.

Shorter turns were not chosen: an operator on a slow path could then no longer contradict a gateway that has retired keys. Now each has four tries or more in 30 s, where it had three in 6 to 24 s. The time is counted in turns, so a step of the clock does not shorten it.

**Test.** `a_meter_that_reaches_only_its_gateway_follows_a_missed_handover_in_time` and `it_passes_over_no_operator_that_answers`. The firmware's `test_so_it_is_where_only_the_gateway_can_be_reached` is expected to fail.

**Cost.** Up to 28 more short questions. Whoever has five retired keys and the meter's gateway must keep [all operators silent](bug-rival-handover-on-the-only-route.md) for 30 s, and no longer for 78. Each missed rotation still takes such a meter 30 s or more, which `--no-direct` spares it.

**Rerun.** The clients' case, in which all of a meter's UDP is dropped, **still loses readings.** A running meter followed 66 s after the close, and one of 3acd3b40 after 115 s. Why that is more than 30 s was not traced. By reading, each question waits for up to 15 s before it falls back to HTTP.

| readings lost, at intervals of 30 s | 3acd3b40 | now | with `--no-direct` |
|---|--:|--:|--:|
| `run` | 4 | 2 | 0 |
| `submit` | 6 | 3 or 4 | 0 |
