# vector-lacks-observe: three vectors ended an observation that the specification keeps open

**Fixed.** A vendor who followed `datagrams.json` would have sent notice 0 without `Observe`, which a stock CoAP library takes for the last response. No running system was affected.

**How it showed.** By reading the vectors beside [the specification](../../docs/wire-format.md).

**Cause.** The vectors were made with the call for a last response, and not the one that nodes and gateways use for notice 0.

**Fix.** They are made as the servers make them.

**Test.** `tickets_and_datagrams_match_their_vectors` fails on the old file.

**Cost.** None.

**Attack.** The test of the vectors was read and run, and makes them by the servers' call.
