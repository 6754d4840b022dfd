# A meter checks a deferral without tags only once

**Open.** On a thin link, a meter whose only route is a gateway loses its reading if the gateway reaches no operator for some seconds and then dies and loses its file of parcels, or could not write it. A forger can do the same if both the parcel and the probe are lost. The meter is told `late`.

**Found by** a reading of [an earlier fix](bug-deferral-is-not-authenticated.md). This is what [the gateway's file](bug-cut-off-gateway-dies-with-parcels.md) does not cure.

**Cause.** A gateway that reaches no operator has no tags, so its deferral looks like a forgery. A meter checks it once, and then believes it.

**Tried.** [This patch](../../experiments/further-checks-of-deferrals.patch) checks again as far as the window has room. Beside a gateway that reaches nobody, the checks then crowded out first copies. Of 400 meters on three seeds, it lost 2 to 11 of a burst on 30 kbit/s, and 3 or 4 that sent evenly on 59. With one check, none is lost there.

**Fixed in part.** A mesh's gateway without `--handovers` kept no file, so one death was enough. It now keeps `gateway-ADDRESS-PORT.parcels` in its working folder.

**A fix to try.** Give a gateway a key that its meters know. That changes the wire format, and each meter's settings.

**Test.** `or_if_a_gateway_that_reaches_no_operator_restarts_after_the_check` is expected to fail.
