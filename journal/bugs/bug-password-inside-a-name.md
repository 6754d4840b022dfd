# password-inside-a-name: PostgreSQL repeated a password as part of a name

**Fixed.** `user= password=abc`, as an empty variable gives it, printed `role "password=abc" does not exist`. So did `dbname=x,password=abc`, a URL with `&` for `?` or `;` for `&`, and a URL given as `dbname`.

**How it showed.** Against a real server, in [an attack](../attacking-the-office-journal.md). The earlier test had none, so no server's error was ever seen.

**Cause.** Only one wrong separator was looked for, and in only one form.

**Fix.** No value but the password may hold `password=`, `pwd=` or `://`.

**Test.** Five more strings in `a_database_in_no_form_makes_a_stray_file_or_shows_its_password`.

**Cost.** A bare password that is given as a name, as in `postgres://u%3Aabc@db`, was [still repeated](bug-password-still-repeated.md), which is now fixed too.
