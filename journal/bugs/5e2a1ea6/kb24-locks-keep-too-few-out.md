# KB24. FOR KEY SHARE and LOCK TABLE keep out fewer than in PostgreSQL

Status: fixed for `FOR SHARE`, and otherwise open. The manual listed it as a difference, and an independent review showed it on a real node.

**How it shows.** A second session goes ahead where PostgreSQL makes it wait. The history is still serializable: a holder that only reads comes first, and one that writes gets `40001`.

**Fixed.** `FOR SHARE` was the very lock that additions share. A row now counts its sharers, and sharers and additions take turns.
`TestSharersAndAdditionsTakeTurns` in `server/node` fails without that. Payments now wait for such a holder, as in PostgreSQL.

**Open.** We designed each of these, and built none.

| Who passes whom | Cause | What a fix needs |
| --- | --- | --- |
| A DELETE passes `FOR KEY SHARE`. | An UPDATE and a DELETE take the same lock. | Two more modes in the lock table and on the wire. To treat it as `FOR SHARE` would stop payments that PostgreSQL lets pass. |
| `LOCK TABLE` passes a writer under way, and fails it. | A writer takes no lock at an open gate. | Asking every node for its writers, and finding deadlocks through that wait. |
| A reader passes ACCESS EXCLUSIVE. | Readers pass no gate. | A second gate for readers, and a wait for those under way as above. |
| A schema change passes `LOCK TABLE`. | It has the one turn of the catalog by then, and must not wait with that. | Knowing its tables, and waiting for them, before it takes the turn. |

A look-up by key also waits for a row that fails its filter, unless that is a comparison with a constant. To read first would cost it a trip.

**Test.** `TestLocksKeepOutWhomTheyKeepOutInPostgreSQL` in `server/node` has those four, and is expected to fail.
