# A meter whose UDP is blocked follows a handover too slowly

**Fixed.** Under a cutoff that was shorter than the default, `submit` lost a reading or more if it had a gateway, could not reach the operators and had missed a rotation. Now that can happen only in its first two runs on such a network.

**At first** it was so at any cutoff. A meter that had a gateway, could not reach the operators and had missed a rotation took 78 s to follow it in firmware, and one to two minutes with `gridsum-meter` if the gateway too was reached only by HTTP. It lost the readings whose cutoffs passed meanwhile.

**Found by** an independent test of the meters' fixes. 3acd3b40 does the same. At intervals of 30 s and a notice of 60 s, a test of the clients saw a running meter lose four readings in a row, and `submit` six. With `--no-direct` none was lost.

**Cause.** It took a gateway's word only after every operator had had its turn, and silent turns grow from 6 s to 24 s. A running meter also began its search wherever its last routine question had ended, so it could wait for them twice.

**First fix,** in `gridsum-meter` alone. While a reading waits, each operator's turn after a gateway's offer begins with a short question to all operators. If four such turns pass with no answer from any, the other three are left out. Any answer gives each its turn as before. A search that a refusal begins starts at the gateways.

Shorter turns were not chosen: an operator on a slow path could then no longer contradict a gateway that has retired keys. Now each has four tries or more in 30 s, where it had three in 6 to 24 s. The time is counted in turns, so a step of the clock does not shorten it.

**Test.** `a_meter_that_reaches_only_its_gateway_follows_a_missed_handover_in_time` and `it_passes_over_no_operator_that_answers`.

**Cost.** Up to 28 more short questions. Whoever has five retired keys and the meter's gateway must keep [all operators silent](bug-rival-handover-on-the-only-route.md) for 30 s, and no longer for 78. Each missed rotation still takes such a meter 30 s or more, which `--no-direct` spares it.

**Rerun.** The clients' case, in which all of a meter's UDP is dropped, still lost readings. A running meter followed 66 s after the close, and one of 3acd3b40 after 115 s.

| readings lost, at intervals of 30 s | 3acd3b40 | now | with `--no-direct` |
|---|--:|--:|--:|
| `run` | 4 | 2 | 0 |
| `submit` | 6 | 3 or 4 | 0 |

**Second fix.** With the default cutoff and all UDP dropped, `submit` took 91 s on a real committee, and was `late`. The search that begins at a start had passed the gateway before the meter turned to HTTP, and went through all seven operators before it came back.
A refusal now sends a search back to the gateways, once, if nobody has answered it. The same run then took 50.3 s, and was saved. Firmware has the roll call too, for 0.5 KB.

We had guessed that the question should turn to HTTP sooner. An internal review showed that a fleet whose power returns would then open connections all at once, and that was not built.

`so_does_one_that_reaches_its_gateway_only_after_twenty_seconds` and the firmware's `test_so_it_is_where_only_the_gateway_can_be_reached` test these.

**Third fix.** [The gateway and the operators are asked side by side](../one-sender.md#the-search-for-a-handover). After two searches in a row in which a gateway answered and no operator did, the 30 s in which operators may contradict the gateway shrink to 2.
Any operator's answer or tag ends that. `and_one_whose_cutoff_is_short` was expected to fail, and passes unchanged.

**What that left.** A meter that has just started, as `submit` always has, knew nothing of earlier silences. It still gave the operators 30 s, which is the price of [that defence](bug-rival-handover-on-the-only-route.md).
To store the count was not enough: a run ends with its receipt, long before a search has found the operators silent.

**Fourth fix.** `unheard.json` counts the runs in a row that had a receipt and heard no operator. After two, and only under a cutoff of less than 60 s, the operators get a third of the cutoff to contradict a gateway. Any operator's answer gives them their 30 s back at once, and deletes the file.

| option | why not, or why |
|---|---|
| Count such runs as searches, after which operators get 2 s. | A run lasts about a second. So operators that are 3 s away would count as gone for ever, under any cutoff, and a near gateway with retired keys would outrun them. |
| [Listen on for 30 s](../../experiments/submit-listens-on.patch) after the receipt, in two runs and then daily. | It has a running meter's evidence, and passed in process. But it holds up a script that submits for one meter after another: `a_reading_goes_by_udp_and_through_a_gateway_where_that_is_blocked` lost all its later readings. |
| Listen in a process of its own. | A service manager ends that with its parent. |
| **Count short runs, and take away only the time that the cutoff lacks.** | Chosen. The default cutoff loses none of the defence. |

| cutoff | the operators' time after two such runs |
|--:|--:|
| 60 s or more | 30 s, as before |
| from 42 s | 14 s |
| from 18 s | 6 s |
| less | 2 s |

**Cost.** Under a short cutoff, [that limit](bug-rival-handover-on-the-only-route.md) is wider for `submit`: operators that were too slow for two runs, and are too slow for this table, can be outrun. Firmware has none of this code.

**Test.** `even_if_it_has_just_started` was expected to fail, and no fix could have passed it: it did not send the reading again after a handover, as `submit` does. It now does, and hands the count on, with the same cutoff, intervals and demands.
A second case has the handover come only after the first three runs. `a_near_gateway_does_not_outrun_operators_on_a_slow_link` now starts with two unheard runs. A reviewer who did not write these changes checked them.

**On real processes,** once: the cutoff was 9 s, and datagrams to the operators vanished. Two meters had two runs each, and then slept through a rotation. One was saved in 2.4 s. The other's `unheard.json` was deleted, and it was `late` after 30.1 s.
