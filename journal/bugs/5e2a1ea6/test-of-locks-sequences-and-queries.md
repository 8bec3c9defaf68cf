# A test of the fixes of locks, sequences and queries

An independent test ran 6cf3f7e3 as real processes, beside PostgreSQL 15 and 5e2a1ea6. It found [TP1](tp1-member-reads-through-a-view.md), [TP2](tp2-lock-table-deadlocks-payments.md),
[TP3](tp3-key-share-returns-the-old-row.md), [TP4](tp4-own-lock-forgets-a-writer.md), [TP5](tp5-undone-write-holds-up-a-table.md), [TP6](tp6-skip-locked-keeps-a-skipped-row.md)
and [TP7](tp7-open-payment-and-purge-stop-all.md). All but the last came from about 90 schedules, on three nodes.

## What held

- Three nodes took 7,700 payments beside table locks and key locks, through two kills and three pauses. None was lost or doubled, and a poller missed no id.
- In five regions, none of 75 draws from a busy serial was out of order. In 5e2a1ea6, 174 of 615 were. Hot rows stayed right beside `FOR KEY SHARE` and deletions of keys.
- Of 229 runs of 40 large groupings and joins, 213 gave PostgreSQL's rows, and none gave others. The 16 errors were all at 64 MiB.
- No sequence repeated a value after `ROLLBACK TO`. Stale reads and a backup passed ACCESS EXCLUSIVE, and readers went on 1.5 s after the locker's node had stopped.
- Indexes stayed right when a TRUNCATE met a REINDEX. VALIDATE CONSTRAINT found an orphan that kept moving. Hexadecimal floats were as in PostgreSQL.
- The steps of TM1 to TM5 and of TL4 pass.

## Seen once

- At 64 MiB, 13 joins got `53100`, on a disk that was close to its last tenth. Three of 160 reports got `53200`, four at a time.
- A sequence that an EXCEPTION block has restarted and undone holds up others' `nextval` until the commit. In 5e2a1ea6 it does not.
- `FOR KEY SHARE` holds up a change to the column of a partial unique index, unlike in PostgreSQL and 5e2a1ea6.
- ACCESS EXCLUSIVE keeps out no foreign key's check, REFRESH or CREATE TABLE AS. SHARE mode did not wait for a writer that was sent whole.
- After a column was replaced, `q := row(r.*)` stored NULL for it. PostgreSQL fails, and 5e2a1ea6 keeps the value.
- In five regions, payments to a hot row waited for up to 4.9 s beside deletions of keys. Without those, their median was 0.23 s, and 0.16 s in 5e2a1ea6, on crowded cores.

## Not tried

We did not try KB22, TJ5, KB60's RETURN QUERY, cuts of the network, or feeds and subscriptions beside the new locks.
