# closed-readers-evict-uploads: readers that had been closed still crowded uploads out

**Fixed.** On a machine whose cores were all busy, a crowd of readers could have a gateway or an office close a connection that had only been used for uploads.

**How it showed.** `readers_cannot_take_the_connections_that_uploads_need` failed in 7 of 60 runs on busy cores.

**Cause.** A reader that was closed to make room among the readers stayed in the table of all connections until a thread of low priority had dropped it. So that table filled, and its oldest connection was closed.

**Fix.** It leaves both tables at once. It still holds its file until it is dropped, and newcomers wait for that as before.

**Test.** `readers_that_have_been_closed_cost_no_upload_its_connection`. It fails without the fix. The first test then passed 60 times in a row, beside the same load.

**Cost.** None.

**Attack.** Only read. Both tables know a connection by its address, with a token or without, and their locks are taken in one order. A reader that is closed for its memory still stays in both until it is dropped, but the readers' own limit bounds those.
