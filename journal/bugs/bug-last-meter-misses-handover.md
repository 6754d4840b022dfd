# On a thin cell, the last meter can follow a handover one interval late

**Open.** In the model of a cell, with 100 meters on 5 kbit/s and a notice of three hours, one meter dealt its reading for the new committee's first interval to the old keys. It followed the handover by the end of the next interval. The model's gateway takes any parcel, so it does not show whether that reading would be dealt again in time, or lost.

**Found by** [putting back a test](../a-newcomers-afternoon.md) that b3d0ca4f had deleted.

**How often.** In one play of six. No meter was late with another seed, with a crystal, with twice the rate, with 1,000 meters on 50 kbit/s, or when all began together and found an announcement. Each was played once. The failing play has no announcement, and a real handover always has one, so real meters may be better off. It has not been tried on real nodes.

**Cause.** Not traced. A meter fetches a handover within [its budget](../one-sender.md#the-budget), and the ceremony sizes the notice by the bytes that the whole link can carry, and not by the unluckiest meter.

**Meanwhile.** Give a thin cell a longer notice or a faster link than the ceremony demands.

**Test.** `all_its_meters_have_followed_when_the_notice_ends` is expected to fail.
