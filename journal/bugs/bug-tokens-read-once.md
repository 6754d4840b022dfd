# Clients went on showing tokens that had been replaced in their files

**Fixed.** Every client that keeps running follows its file of tokens, or of a password, within about a second.

**Found by** two independent tests of d9c22dcf.

**How it showed.** A gateway's file got seven new tokens. While one operator still took the old one, it showed the old ones to all, and no meter got a receipt. If all seven switched at once, it took up to 60 s to notice, and over 50 of 55 readings were late. The office's token, and those of `audit --follow`, the feed and the office, were never read again.

**Cause.** Tokens were fixed in each link. A gateway could only make all its links anew, which drops the uploads under way, so it did that only if every operator stood to gain. Other clients read the file once.

**Fix.** A link asks for its token at each request, from a `Live` value. One thread for each file compares its bytes twice a second, and takes a version that has stayed the same and can be parsed. So no request touches a disk, and nothing is dropped. At a gateway, an operator whose token a version lacks keeps the last, since the file may be half written. A reader drops it, since it may be served without.
Reading the file on a 401 would have cost a request each time, and let a liar choose when the disk is read.

The same serves Home Assistant's token, the feed's MQTT password and a gateway's `--ca`. A gateway now makes its links anew only if that file adds an authority that a card names, and takes none away.

**Tests.** `a_gateway_takes_each_operators_new_token_while_the_others_still_take_the_old`, `a_reader_shows_the_token_that_its_file_has_now`, `a_link_to_the_office_follows_its_files_of_authorities_and_of_its_token`, `a_new_token_is_taken_up_without_a_restart` and `it_follows_the_bytes_of_its_file_but_for_a_version_that_cannot_be_used`.

**Cost.** A thread for each file. A token must now be added at its operator before it is put in the client's file.
