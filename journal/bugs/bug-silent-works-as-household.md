# silent-works-as-household: a silent works was estimated as a household

**Fixed.** Unless 50 industrial meters had stated, a silent one was billed a household's mean. Its honest district was then told that too little was stated, and the rest was called a loss.

**How it showed.** It was known of the invoice. Random towns of real meters showed the false verdict (seed 6).

**Cause.** The last fallback for peers was all households.

**Fix.** A meter with neither a past nor peers of its class gets the basis `unknown`, and no figure. A gap that nothing else explains is then `unknown`, and the district's losses are withheld. One with a past is billed by that alone.

**Test.** `a_silent_works_with_no_past_gets_no_figure_and_is_called_neither_fraud_nor_loss`, which fails without the fix. Seed 6 now passes.

**Cost.** One more basis. Such an invoice must be estimated by hand, and until the meter states, a lie in its district shows only as `unknown`.

**Attack.** Fresh random towns, of which a third have two works, gave no false verdict and no unmarked loss.
