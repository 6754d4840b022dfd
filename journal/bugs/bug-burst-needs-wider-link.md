# burst-needs-wider-link: a mesh whose meters all send at once needs more than an even window does

**A limit.** Give such a link 1,100 bytes for each meter before the cutoff. That is 160 kbit/s for 2,000 meters and 110 s.

**Why.** A queue of 2 s drops three quarters of the burst, and each of those meters must probe before it sends again. The worst liars that we know ask for the report, and then drop it. If notes are slow too, each comes after a notice.
On 150 kbit/s the link is then busy for 96% of the time to the cutoff, and 16 seeds of 60 lose up to 28 readings. On 140 about 7% are lost. On 130, liars that only say to wait cost 2%. These are the model's figures. Those meters are told `late`.

**Tried.** [Other spreads of the second tries](../thin-links.md#when-all-send-at-once) lose 2 to 12 a run on 150 kbit/s, on seeds where this one loses 12.

**Test.** `a_burst_beside_liars_that_lure_reports_needs_150_kbit_s_or_160_if_notes_are_slow`.
