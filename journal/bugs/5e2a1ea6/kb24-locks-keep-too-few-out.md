# KB24, KB53, KB56. FOR KEY SHARE and LOCK TABLE kept out fewer than in PostgreSQL

Status: fixed. The manual listed it as a difference, and an independent review showed it on a real node.

**How it showed.** A second session went ahead where PostgreSQL makes it wait. The history was still serializable: a holder that only read came first, and one that wrote got `40001`.

| Who passed whom | Cause | Fix |
| --- | --- | --- |
| An addition passed `FOR SHARE`. | They shared one lock. | A row counts its sharers, and sharers and additions take turns. |
| A DELETE passed `FOR KEY SHARE`. | An UPDATE and a DELETE took the same lock. | A row has a second lock, for its key (`sql/ordering/keyshare.go`). |
| `LOCK TABLE` passed a writer under way, and failed it. | A writer takes no lock at an open gate. | The locker has every node take one for each such writer (`muster.go`). |
| A reader passed ACCESS EXCLUSIVE, and `FOR UPDATE` passed EXCLUSIVE. | They pass no gate. | They pass turnstiles (`turnstiles.go`). |
| A schema change passed `LOCK TABLE`. | It must not wait once it has the catalog's one turn. | It waits for the tables that it names before it takes the turn. |
| `FOR UPDATE` by key waited for a row that failed `lower(name) = 'x'`. | It locked before it filtered. | With such a condition it reads first. |

[The design](../../turnstiles.md) has the alternatives.

**Test.** `server/node/keepout_test.go`, `TestALookUpDoesNotWaitForARowThatFailsAnExpression`, and the schedules that are compared with PostgreSQL.
`TestLocksKeepOutWhomTheyKeepOutInPostgreSQL` and the look-up's test were expected failures before. Seven tests of the gate relied on a locker that does not wait. Six now use one that has changed the schema, and one expects the wait.

**Cost.** Those who wait in PostgreSQL now wait here, so an idle transaction holds `LOCK TABLE` up. That statement makes three more trips, one of them to every node, and one more closing,
unless it is in SHARE mode and follows another within 4 s. For 4 s after ACCESS EXCLUSIVE, each reader makes a trip. After a gap in a node's lease on the catalog, a table's first readers may make one too.
An interactive `FOR KEY SHARE` makes two trips where it made none, and a table's first also writes two closings. From then on that table's `FOR UPDATE` and DELETE take a second lock, in one more trip unless they speculate.

**What still differs.** None of this breaks serializability.

- A transaction that has the catalog's turn waits for no `LOCK TABLE`, and its own waits for only 1.5 s, since every other schema change would wait with it.
- The modes below SHARE hold up no schema change, and a lock on one partition no reader of its parent.
- A DELETE has the row's lock while it waits for a key's sharer. If that sharer then updates the row, one of them gives way.
- An UPDATE or a DELETE by key [still waits](../new-look-up-waits-for-rows-not-selected.md) for a row that fails such a condition. To read first would cost payments a trip.
