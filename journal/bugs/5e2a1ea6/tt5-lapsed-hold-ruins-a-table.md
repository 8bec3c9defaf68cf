# TT5. A table is lost if a subscription's parts outlast `change_retention`

Status: fixed. Found by an independent test of the clients and connectors. 5e2a1ea6 has it too, where the statements wait.

**Promise.** Queries see the rows from before a large transaction, and one that is interrupted is undone. The manual says that `change_retention` limits only slots and archives.

**How it shows.**

1. A node with `--memory 256MiB` and `change_retention = '1min'` subscribes to `entries` and to 300 `accounts`.
2. One transaction of the source deletes 100 accounts, and inserts 30,000 entries of 20 KB.
3. Once the log says "applied in parts", slow the link to the source to 128 KiB a second for 400 s, which is over `version_retention`.
4. Kill the node, and start it again with a sound link.

Queries of `accounts` get `72000` at the end of step 3. After step 4 all its reads and writes do, and the subscription stops with "snapshot too old".
TRUNCATE gets `55006`, and `DROP SUBSCRIPTION` waits. Every backup fails. Only `DROP TABLE` works. That was so in two runs of two, of which one tried a backup.
With the default setting the subscription goes on. By the code, that does the same after 12 hours of parts and undoing.

**Cause (read).** `withhold` in `sql/subscription/parts.go` makes its hold `Limited`, so it lapses. That history is the only copy of the committed rows.

**Fix.** No limit ends that hold. The commit that gives the tables back releases it, and so does a worker that finds no table withheld after a `recover`.
The other holds with that limit are those of slots and archives, whose history is nobody's only copy.

**Test.** `TestNoLimitEndsTheHoldOnTheRowsFromBeforeTheParts` fails without the fix.

**Cost.** All nodes keep old versions for as long as such a transaction takes.
