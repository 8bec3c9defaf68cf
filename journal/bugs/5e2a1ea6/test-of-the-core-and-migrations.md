# A test of the core, and of migrations beside other transactions

An independent test recorded nine runs, and [checked the record](../../results/2027-01-09-recorded-check-of-fc9ab64e.md). Those showed no bug.
Reading the code, and the trials below, showed [TS1](ts1-locked-migration-forgets-its-reads.md), [TS2](ts2-fence-outlasts-a-wait-for-a-migration.md),
[TS3](ts3-wait-for-a-migration-hides-a-deadlock.md) and [TS4](ts4-lost-row-lock-is-not-reported.md).

| Trial | Result |
| --- | --- |
| 9,446 random interleavings of migrations, loads, locks and writes. PostgreSQL was searched for a serial order with the same answers and rows. | One showed TS2. One showed TS1 again, but only once the mix was aimed at it, so the search is weak. |
| Of those, 3,722 ran after TS1's fix. | All had a serial order, and TS1's script passes. |
| 4,274 pairs of a read in one of over 50 forms and a write that may change its answer | None committed on an outdated read, or saw two states. |
| 19 holders of locks at a time, under 13 faults and changes at their node or elsewhere | Rivals went on within 7 s of the holder's loss. This showed TS4. |

## Leads

- `TestD19ATransferTakesOneRound` in `checks/clauses` failed in both of two runs. From us-east the medians are 100 to 109 ms, and its limit is 100 ms.
  That fits the documented cost of the witnesses. It was not run with `--clocks-never-stop`.
- Once, rows' and tables' locks were gone within 0.4 s of their leaseholder's SIGTERM. The machine may have been short of memory, and two simpler tries kept the locks.
- With a holder's links to the leaseholder and one more node cut, its row locks were lost in 1.5 s, and `LOCK TABLE` passed its open read. Each writer that had lost a lock got `40001`.
- `awaitForthcoming`, `awaitReopening` and `lockPastTokens` also poll outside the search for deadlocks, as in TS2 and TS3.
- Not tried: the expiry of keys, real loss of packets, TLS, full disks and overload.
