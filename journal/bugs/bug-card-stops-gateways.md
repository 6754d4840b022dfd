# card-stops-gateways: one character in a card stopped every gateway

**Fixed.** One operator that ended its upload URL with a backquote kept every gateway from all seven, from the handover on.

**How it showed.** 55 of 55 readings were saved through a gateway before the handover, and none after it, even after a restart.

**Cause.** The ceremony took any printable character. The uploader made its links to all members at once, and failed as a whole if one URL, or one operator's token, was unusable.

**Fix.** A card's URLs may hold only letters, digits and `-._~:/[]`. Whatever a committee file holds, an unusable URL or token now fails only the requests to that operator, and the gateway logs why.
A meter no longer lets an unusable URL hide another with the same host and port. The readers already failed for one operator at a time.

**Test.** `an_unusable_url_or_token_costs_only_the_way_to_its_operator` fails without the fix, and `every_client_can_parse_every_url_that_a_card_may_have` tries each character. In the first reproduction the card is now refused.

**Cost.** A ceremony refuses URLs with rarer characters, such as `%` and `?`.

**Attack.** Only read: each use of a card's URLs in the uploader, the meter's uplink and the readers, and a rotation's check that the cards stay as they were. Nothing was found.

**Attack by running.** Of 23 odd URLs made of the allowed characters, a card took 12, such as `http://1.2.3.4.5:80`, `http://xn--:80` and `https://[::1]:1/[[/../..`. Each was one operator's `url` in one real committee, and another's `upload_url` in a second. With the other five running, readings were saved through a gateway and directly, and totals and audits passed in Rust and in Python. The page was not run.
