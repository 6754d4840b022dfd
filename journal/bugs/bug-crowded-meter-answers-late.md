# crowded-meter-answers-late: after crowding, a meter can wait over a minute for its answer

**Open.** It is fixed in part. Beside two dead operators, on a link that meets the table and a path that lost 2%, 49 of 10,000 meters had their answers over 60 s after the totals. Ten still do, the last after 84 s. On the poor link, ten million lose next to no reading, but up to 22% of them wait that long, and the last 89 s. It came with [crowding](../crowding.md), in 61025b59.

**Found by** an independent test of that commit, first on paper and then on the rig.

**Cause.** After the cutoff a crowded meter probed every 12 to 18 s, whether or not it had an answer. Two faulty operators thus used 54 s, and one loss the rest. The same review found three more of its kind:

| flaw | fix |
|---|---|
| A silent probe cost as much as the word. | The next follows within 4 s, for up to five silences in a row. After the cutoff it takes `f + 1` words. |
| One liar's word and one lost request put a receipt off until the cutoff. | Without `f + 1` words, so many operators must have answered. |
| A liar could say the word out of turn, after each honest answer. | After the cutoff only an answer in turn counts. |
| A cut of 4 s left calm nodes crowded for the whole interval, and gave up forwards. | Nothing is given up in the first 2 s, and crowding lasts in proportion to how long peers were behind. |

**Tests,** in that order: `nor_do_two_lost_probes_beside_two_dead_operators_keep_the_answer_back_for_longer`, `one_liar_s_word_and_two_lost_requests_do_not_put_a_receipt_off_until_the_cutoff`, `after_the_cutoff_a_word_out_of_turn_puts_no_request_off` and `after_a_short_cut_nothing_is_given_up_and_the_round_soon_has_room_again`.

**What is left** is by inference. Nearly every crowded meter fetches its receipt after the totals, and those requests fill the links again. Soon the round has retired, and each receipt then takes five requests. Keeping a crowded round open for longer is the next thing to try. `nor_do_links_that_stay_full_after_the_totals` is expected to fail.

**Cost.** A few more probes after the cutoff.
