# Short requests in mailboxes took a gateway to three times its bound on memory

**Fixed.** A post of mailboxes is charged for each of its requests before any is begun, and refused with 503 if its sender has no room.

**Found by** an independent test of d9c22dcf.

**How it showed.** Four addresses posted mailboxes that were full of requests for a calendar's piece. The gateway held 3.9 GB, where the manual allows 1.3.

**Cause.** Each request of 45 bytes became a future with two timers, which waited for up to 5 s. Only the body was charged.

**Fix.** The charge is the future's own size and 512 bytes, for every kind of request, since those for the time and parcels wait too.

**Tests.** `a_post_of_mailboxes_is_charged_for_its_requests_and_refused_if_its_sender_has_no_room_for_them`.

**Cost.** A full post counts as some 10 MB more, of a sender's 192 MiB.
