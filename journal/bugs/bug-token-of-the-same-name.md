# `gridsum token` broke the settings, and said that no restart was needed

**Fixed.** It refuses to add a client to a file that has one of that name.

**Found by** a search of the tools for success that is reported unseen.

**How it showed.** By reading. A token is renewed with the manual's command and its old name. The file then has one table twice, so the server takes no change of tokens any more, and does not start again.

**Cause.** The command prints, and did not look at where.

**Fix.** If standard output is a file of settings, it looks there first, and makes no token.

**Tests.** `a_token_is_not_added_to_settings_that_have_a_client_of_its_name`.

**Cost.** None.
