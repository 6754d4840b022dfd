# deferral-is-not-authenticated: a forged deferral stops a meter's resends to its gateway

**Open.** On a thin link, a meter whose only route is a gateway loses its reading if a stranger forges the deferral of a lost parcel, or if the gateway dies between deferral and upload. Let only the mesh's members send on it, or use relays.

**Cause.** A gateway shares no key with a meter, so its deferral is a hint. Whoever sees a meter's request can forge one. If that parcel was lost too, the meter does not send it
to that gateway again before the cutoff. Its other routes start as usual, so the reading is lost only if it has none. It is then told `late`.

**Who is exposed.** Only a meter that has been told of a link that is thin. Any other takes a deferral for a wait of 30 s, as before.

**Why it stays.** A forger who answers every poll first could already do this to any meter with one route. A probe before the cutoff would cost each reading 119 bytes, a quarter more, and its answer could be forged too.
The operators' [notes](../thin-links.md) cannot be forged, but uploads do not carry their tags. Deferring only after the upload would let polls fill the mesh whenever the uplink is down.

**Test.** `a_parcel_that_the_gateway_lacks_is_sent_again_despite_a_deferral` is expected to fail.
