# Every user of a machine could open every bill in its settlement view

**Fixed.** Without a `--config`, the view on loopback asked for nothing. The manual called that a limit.

**Found by** an internal review of the limits.

**How it showed.** Any local user could fetch `invoices.csv`, though the database has the mode 0600.

**Cause.** Only other machines and other web sites were kept out.

**Fix.** The view makes a random token at each start, and prints it in its link's fragment, which browsers do not send. The page moves it from the address to the tab's storage. The token also keeps other sites out, so the check of the `Host` header is gone.

**Test.** `test_without_the_links_token_no_other_user_machine_or_site_gets_a_bill` replaces a test that expected the overview without a token.

**Cost.** Bookmarks and scripts need a lasting token, from `--config`.
