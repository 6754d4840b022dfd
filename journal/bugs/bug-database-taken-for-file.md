# database-taken-for-file: `--database` took whatever it did not know for a file

**Fixed.** `host=db password=abc` made an SQLite file of that name, other drivers' URLs had their password printed, and `channel_binding=require` and `requiressl=1` were ignored.

**How it showed.** In a trial with connection strings as other programs write them.

**Cause.** Anything without `postgres://` was a path, and a URL went to sqlx, which passes over parameters that it does not know.

**Fix.** The office reads both of libpq's forms and its variables itself, and has a rule for each parameter: passed on, ignored as tuning, or refused unless its value asks for what is done anyway. An unknown one is refused, and not named, since it may be a piece of a password.
A list of hosts is refused: sqlx has one address for a pool, so a running office could not have failed over. A new file's name may have none of `= : @ ; $`.

Reading sqlx's source showed two more. It trusts the public authorities beside `sslrootcert`, so `verify-ca` took any web site's certificate. That mode now checks the name too. And with `--log warn` it quoted malformed lines of `~/.pgpass`, which the log now leaves out. Neither was tried against a server.

**Test.** `a_database_in_no_form_makes_a_stray_file_or_shows_its_password`, `each_form_of_a_connection_string_connects_unless_it_asks_for_more_than_there_is` and `no_parameter_or_variable_asks_for_more_than_is_done`.

**Cost.** With `verify-ca`, a server whose certificate has another name needs `host=NAME hostaddr=ADDRESS`. A public authority can still vouch for that name.
