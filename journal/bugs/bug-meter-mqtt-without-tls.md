# A meter could read its broker only in the clear

**Fixed.** `run --mqtt` had no TLS. Whoever overheard that connection read the home, and whoever could change it chose the readings.

**Found by** an internal review of the limits.

**Fix.** `--mqtt mqtts://HOST`, with `--mqtt-ca` as for the feed. It is optional, since most brokers run on the meter's own machine, and installed meters must go on.

rumqttc's client dials by itself, and would check the certificate against the address that it was given in place of the name. So the meter now uses only that crate's packets, on its own stream, as the feed does.

**Test.** `test_a_meter_reads_its_broker_over_tls`, with a real Mosquitto.

**Cost.** Some 70 lines.
