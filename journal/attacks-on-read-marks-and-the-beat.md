# Attacks on read marks, the beat, relays, row blocks and upgrades

Status: done at 4d8c395d, and a few commits after it, by someone who had written none of that code.

**Problem.** These parts had been attacked only by reading, or not at all. Ordinary checks hardly reach some of them. A light load has no
beat, and a region of under four nodes has no relay.

All runs shared one machine, at a load average of 80 to 170. **None lost data or gave a wrong answer.** One seed of the simulator
[broke a rule of acknowledgements](bugs/new-replaced-entry-was-acknowledged.md), which is mended.

## The attacks

| Part | Attack | Result |
| --- | --- | --- |
| [Read marks](read-marks.md) | The simulator now keeps an exact timestamp for each key and span that any replica has read, and checks each commit against those (`sim/readrule.go`). It knows nothing of ranges, so it covers splits, merges and new leases. | Seeds 815,000,001 to 815,001,500 and 816,000,001 to 816,000,300 kept that rule. Of CI's 200 seeds, 63 catch a read that leaves no mark, 58 such a scan, and one a lock that is not marked again. |
| [The beat](the-beat.md) | A build whose period jumps among 0, 2, 5 and 8 ms every 300 ms, whatever the load, under `power-loss`, seed 8155. | 7 rounds and 44,132 transfers passed. |
| The beat and [relays](relays.md) | That build on 20 nodes, under `verify` for 8 minutes, seed 797005897. | Every promise was kept. Three losses took at most 4.8 s. |
| [Row blocks](row-blocks-and-upkeep.md) | 11,604 kinds of damage to one file: three for each of its last 3,000 bytes, and for every 17th of the others. | 10,919 gave an error, and the rest every row. None panicked. |
| [W22](bugs/w22-trigger-writes-own-table.md) | 8,700 random triggers that write their table, against PostgreSQL. Tables had or lacked a primary key, had cascading children, or had 2,500 rows. | One differed: we refused with `27000`. By reading, that is the known difference in the order of updated rows. |
| [`statement_timestamp()`](bugs/new-statement-time-in-routines.md) | 21 ways to reach it, such as defaults, views, COPY and deferred triggers, after four kinds of addition. | In none did a poller miss a row that it would have seen in PostgreSQL. |
| [Generated keys](expression-versions.md) | 12,000 primary keys of a1363c0 were computed again beside six writers and a reader, with chains, collisions and children. | All 3,944 writes were there. Just the 24 rows that collided or had children kept their keys. |

## Old folders, backups and archives

Five nodes of a1363c0, and then of 85308f66, ran a ledger beside 30,000 rows with generated keys and indexes on expressions. They took a
full backup, an incremental one and an archive, across schema changes, and were killed under load. The new build was then started and killed 13
times, with the clients still sending. From a1363c0 we saw kills come with only some folders migrated, and with half of a table computed again.

Every acknowledged transfer was there, through every node, and indexes agreed with their tables. Both backups, a moment of the archive
and its end restored to the very rows of those moments. So did the archive after the new build had gone on with it.

## Planted bugs

The clock's 31 were caught, and CI's seeds caught each of the 20 mistakes. The narrowest were "a second outcome overrides the first", with 4
seeds of 200, and "a split drops the outcomes", with 6. We also ran 28 of the simulator's: those of time and pauses, and the two that had
had no verdict. **"A poll checks its own instant" was no longer caught** by its scenario, in 200 seeds. We did not find out why, and
suspect the change to one witness. A direct test in `clock` now guards that rule, and the scenario stays.

## Tests that had been changed

| Test | Verdict |
| --- | --- |
| `TestARecordGoesAboveOnlyWhatItMust` | **It had stopped sending speculative records.** It now sends both kinds. It also had no large read, and no record with a span. Three safety rules are new. |
| `TestRecordsGetRisingTimestamps`, the lock model, and the script `a_lost_gateway_holds_nothing` | Their rule was given up on purpose, and what it protected is tested. |
| `TestFinding07TwoAddsAtOneTimestampBothCount` | It is as strict, since it fails unless the two tie. |
| D19 | It is stricter for a busy sequence. The quiet one's expected failure is in `sql`. |
| The restarted leader's scenario, and `stamps_test.go` | They are stricter: expected failures became assertions. |
| `TestSafetyRulesStillFit` | It lost only its comparison with a page that is gone. |

## The checks from outside

| Run | Commit | Seed | Result | Payments committed | Hung |
| --- | --- | --- | --- | --- | --- |
| The ledger: `all` | 4d8c395d | 8145 | passed | 15,232 | 3 |
| The same again, to keep its record | 4d8c395d | 8145 | passed | 16,830 | 2 |
| `moving` | 4d8c395d | 8146 | passed | 10,323 | 0 |
| `groups` | 4d8c395d | 8147 | passed | 7,882 | 0 |
| `adds` | 4d8c395d | 8148 | passed | 9,292 | 0 |
| `calm` | 4d8c395d | 8149 | passed | 2,581 | 0 |
| `power-loss` | 4d8c395d | 8150 | passed | 38,458 | |
| `verify --with all` | 4d8c395d | 573033972 | kept; **its one loss took 9.5 s** | | |
| `operated`; `overlap` | 360a889b | 8156 | both passed | 9,146; 6,487 | 0 |
| `all` | 274e5aa9 | 8245 | passed | 14,359 | 1 |
| `adds` | 274e5aa9 | 8246 | passed | 11,010 | 0 |
| `power-loss` | 274e5aa9 | 8250 | passed | 42,296 | |
| `verify --with all` | 274e5aa9 | 596350455 | kept; losses took up to 8.1 s | | |

Several of those clusters shared eight cores. The first run's record was not kept. The three later payments that hung had waited for 11 to 17 s
at a node that was then paused for 35 s.

**More payments got `40003` at 274e5aa9:** 974 against 253 in `all`, and 1,925 against 677 in `adds`. Over half came as one overload began. The
seeds and the machine's load differed. Half of the overloads also kill a node, by the seed. In a later run with 894, 885 came within a
second of such a kill, which hit the executor. Whatever has been shipped to it is then unknown.
