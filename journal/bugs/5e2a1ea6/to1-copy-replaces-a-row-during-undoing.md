# TO1. A COPY replaces a committed row while a subscription's parts are undone

Status: fixed. Found by an independent test of the connectors' fixes. It is a regression of the fix of Z4, as 5e2a1ea6 answers `23505`.

**Promise.** Primary keys and unique indexes hold in every committed state.

**How it shows.**

1. A node with `--memory 256MiB` subscribes to `entries` and to `accounts (id int PRIMARY KEY, name int UNIQUE, note text)`, which has rows 1 to 300.
2. One transaction of the source deletes the accounts above 200, renames those above 100, and inserts 200,000 entries of 2,500 bytes.
3. The source is stopped 4 s after the first part, so the node begins to undo the parts.
4. A lone COPY of 1,002 accounts, or about 110 KB, has the id 250 in one row and the name 150 in another.

The COPY commits. The old account 250 is gone, and accounts 150 and 5000 share a name. Once all is undone, the indexes and the table differ in their counts.
That happened in three such COPYs of three, in two runs. After the undoing, or with one row, the COPY gets `23505`.

**Cause (read).** From 64 KiB on, a lone COPY takes the route `inBlocks`, whose commit checks that its keys are vacant. `shield` in `sql/subscription`
does not override `Ingest`, so a key that a part has deleted passes for vacant. Its new version then keeps the worker from reverting it.

**Fix.** No withheld table takes a bulk route, and the shield refuses blocks for one, whoever sends them.

**Test.** `TestACopyDoesNotReplaceARowThatAnUndonePartHasDeleted` fails without the fix.

**Cost.** A COPY into such a table must fit one commit.
