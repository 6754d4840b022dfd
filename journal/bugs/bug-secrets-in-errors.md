# Errors showed a register's password, and files of secrets that were given by mistake

**Fixed.** Errors about TOML give a line's number and quote no value, and every log line and error passes one filter for URLs, tokens and keys.

**Found by** two independent tests of d9c22dcf.

**How it showed.** A register's URL with `user:password@` was logged whole when its server failed. A backup's key, an anchor's key or a token that was given as `--config` or `--committee` was printed.

**Cause.** Only the query was cut from the URL. TOML's errors quote the line, and serde's a value of the wrong type.

**Fix.** The search found more of the kind: the URLs of gateways, the office and Home Assistant in logs and errors, the same in `--help` when they come from the environment, a meter's command line in its errors, and the files of a ceremony.
Mending each place would leave the next to be found, so `without_secrets` sits in the log's writer and in the printing of errors. It goes by form, and so cannot know a bare password. That is why TOML's errors quote nothing either, and a URL that cannot be used is cut where it is refused: a tester got a password with a space past the filter. [Errors about CSV still quote a cell](../finds-without-tests.md).

**Tests.** `no_error_shows_a_file_of_secrets_that_is_given_by_mistake_or_the_secrets_of_a_url`, `no_url_shows_its_login_or_its_query_however_it_is_written` and `a_register_that_its_server_does_not_give_whole_is_an_error_that_hides_its_secrets`.

**Cost.** An error about settings no longer shows the line itself.
