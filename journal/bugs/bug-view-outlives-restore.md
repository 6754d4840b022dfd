# A settlement view that was left running through a restore showed wrong verdicts as current

**Fixed.** On SQLite it then had connections to both files, and mixed their rows.

**Found by** an internal review of the page, in Chromium.

**How it showed.** A district that was "too little stated" by 612 kWh showed "too little counted" by 8,512, and the page advised another restore.

**Cause.** A pool keeps old connections and opens new ones by the path. The runbook stops only `office run`.

**Fix.** Each request of the view connects anew, on both engines, and a kept overview is dropped if its database is another: another file, or on PostgreSQL another server start, database or table. To probe a kept pool would have needed a new connection too.
Every process also refuses to write, or to read another page of bills, once another file has its database's name. An office that is left running then gives no receipt and says why. On PostgreSQL it catches up from its journal, as before.

**Test.** `a_view_that_is_left_running_shows_the_restored_database`, on both engines, and `an_office_that_is_left_running_signs_for_nothing_once_its_file_is_replaced`.

**Cost.** A connection for each request. A view cannot know that the office has moved to another URL, but then says that no office runs on its database.
