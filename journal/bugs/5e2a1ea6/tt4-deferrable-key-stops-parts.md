# TT4. A deferrable key stops a transaction that is applied in parts

Status: fixed. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too.

**Promise.** A subscription applies a transaction of any size, and stops for a constraint only if a change breaks it.

**How it shows.** A node with `--memory 256MiB` subscribes to `items (id int PRIMARY KEY, place int UNIQUE DEFERRABLE, note text)`, whose places are 1 to 16,000.
The source runs `UPDATE items SET place = place + 1, note = repeat('x', 20000)`.

Each try fails with `23505` on `items_place_key`, and there is no row to mend. That was so in two runs of two. With `place + 20000` it is applied, in parts.

**Cause (read).** `deferringUniqueKeys` in `sql` puts the check off until the commit, but each part is a commit.

**Fix.** No part checks a deferrable unique key. The worker checks each such key of its tables after the last part, before it gives them back.

**Test.** `TestADeferrableKeyIsCheckedAfterTheLastPart` fails without the fix. It also shows that a real duplicate is refused and undone.

**Cost.** A scan of each table that has such a key.
