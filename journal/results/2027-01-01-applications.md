# Runs of 1 January 2027: other people's applications

One node, on a machine with 32 virtual CPUs that was busy with other work (a load of 50 to 350). So the counts are firm,
and the times are not.

## Four applications' own tests

These ran at 81c8142, and pg-boss's at 25bb028.
Each installed its schema unchanged, on a node at `localhost:5432` with the roles and databases that its tests expect.
The counts of Blnk and River include subtests.

| Application | Command | Pass | Fail |
| --- | --- | --- | --- |
| pgledger c18c7d2 | `go test ./test`, in `go/` | 23 | 1 |
| River fdf6cdf | `go test . ./internal/... ./rivermigrate ./rivertest ./riverdbtest`, and `go test -run 'Test.*(Pgx\|DatabaseSQL)'` in `riverdriver/riverdrivertest` | 2,353 | 0 |
| Blnk cba0072 | `blnk migrate up`, then `go test -p 1 . ./api/... ./cmd ./database ./internal/pg-conn`, with Redis | 1,660 | 2 |
| pg-boss 55ee32f | `vitest run --maxWorkers=2 --typecheck.enabled=false` | 848 | 3 |

- **pgledger's** failure demands that the server call itself PostgreSQL 18.
- **River's** tests of one SQLite driver were taken out, because that module could not be had.
- **Blnk's** two failures, and two tests that it skips, need a Typesense server. Three of the passes are from runs of
  their own: the backup needs `BLNK_TEST_PG_DUMP=1`, and two integration tests skip themselves after their package's
  other tests.
- **pg-boss's** two failures fake a broken index with `UPDATE pg_index`, which gets `0A000`. Our `pg_index` is a view,
  and the state cannot arise here, since a build that fails is removed. The third test counts the indexes that those
  two left behind, and passes when run alone. `adapterTest.ts` was not run, since it needs a generated Prisma client.
  The test that replays all migrations passed, but in two earlier runs it had gone over its limit of 10 s.

All four ran again near 7a29dccd, after [the fixes](../bugs/README.md), on a busy machine. pgledger and
pg-boss had the same results, and Blnk the same two failures. River's first run, with `-parallel 6`, failed 190 tests.
Six migrations at once take 10 s, as they do at a1363c0, so one met its limit of 10 s, and 188 more tests were given its
half-made schema. With `-parallel 3` that package passed. The other failure allows a migration 3 s, and passed alone.
`clients/run.sh` passed all 21 checks. At a298a0f9, with `-p 1 -parallel 3`, River passed all 2,353, and the other three
had the same results again.

## Tools, at 1917c19

`clients/run.sh` passed all 21 checks. Hibernate's took 8 s, Liquibase's 7 s and Rails' 2 s.

## PostgreSQL's regression suite

The 89 files of 15.18 that concern application SQL, which the runner lists. It counts the statements that PostgreSQL 15
runs without an error. Our engine runs in its process, over memory.

```
go run ./internal/sql/sqltest/oracle -postgres URL suite postgres/src/test/regress
```

| Commit | Same result | `0A000` | Another error | Another result |
| --- | --- | --- | --- | --- |
| 47f4bcd, with row security | 15,204 of 20,013 (76.0%) | | | |
| 1917c19 | 17,113 of 20,013 (85.5%) | 1,157 | 1,148 | 595 |
| f558196 | 17,155 of 20,012 (85.7%) | 1,202 | 1,069 | 586 |
| a1363c0 | 17,159 of 20,013 (85.7%) | 1,208 | 1,060 | 586 |
| 7a29dccd | 17,200 of 20,013 (85.9%) | 1,211 | 1,042 | 560 |
| 6d63ac8e | 17,205 of 20,013 (86.0%) | 1,211 | 1,042 | 555 |
| ce4a64d8 | 17,209 of 20,013 (86.0%) | 1,210 | 1,042 | 552 |

The last four runs each had a new PostgreSQL, since the suite leaves roles behind. Every statement that had the same
result at a1363c0 has it at ce4a64d8, but one: it validates a domain's constraint that we had refused to make, and
used to succeed. The same files on the branch `REL_15_STABLE`, at b1130886baa, have 20,119 such statements. There the
count is 17,251 at a1363c0, 17,297 at 6d63ac8e and 17,301 at ce4a64d8. It is still 17,301 at b3e511a5 and at 493e2af7,
where the same statements differ, in the same way. So it is at 415a7ea9. At e76758b2 it is 17,308, and every statement that
had the same result still has it. At a796f509 the same statements differ as at e76758b2, in the same way.

Most of the last two columns follow from an earlier refusal: the table was never made, or its rows never changed.
`-in-step` keeps from PostgreSQL whatever we refuse with `0A000`, which removes most such cases. We read all that it
left at 25bb028.

| With `-in-step` | Statements | What they are |
| --- | --- | --- |
| Another error, which follows from an earlier difference | 48 | 21 follow a refused PREPARE TRANSACTION, which leaves our transaction failed and ends PostgreSQL's. 8 need the invalid index of a failed build. |
| Another error, of its own | 28 | 10 compare a timestamp with a date beyond its range. All are in [differences.md](../../docs/differences.md#not-supported), or follow from the differences that it lists. |
| Another result | 257 | Most show the catalog, or rows that tie in a window. [differences.md](../../docs/differences.md#where-we-differ) lists them by kind. |
| Another order under ORDER BY | 12 | The rows tie. |
| Accepted, though PostgreSQL refuses it | 98 | We read a sample of each kind. |

Read again a little after 7a29dccd, there were 57 other errors, 229 other results and 71 accepted statements.
On the branch, at f4a674e1, the counts were 57, 213 and 61.

So not every gap has the code `0A000` yet. The worst files at 1917c19 were `regex` (35%), `copydml` (40%),
`create_aggregate` and `returning` (51%).

## TPC-C

go-tpc at 682637f, with four warehouses and eight clients. PostgreSQL 15 ran at READ COMMITTED, with `fsync` on and
`shared_buffers = 2GB`. Each run took 15 s.

```
T="go-tpc tpcc -d postgres -U admin -D tpcc -H 127.0.0.1 -P PORT --conn-params sslmode=disable --warehouses 4 -T 8"
$T prepare --no-check && $T run --time 15s --ignore-error && $T check
```

| | Cores | New orders a minute |
| --- | --- | --- |
| PostgreSQL | 8 quiet ones, shared with the client | 32,467 |
| Regionfast, near 2afbf2a | the same | 16,511 (51%) |
| Regionfast, 1917c19, without `--ignore-error` | 4 on the busy machine | 9,143 |

No transaction failed with `40001`. The eight that were under way when the time ended count as errors. `check` passed
after the last run, in 26 s. Before [look-ups relied only on their columns](../column-reads.md), the rate
was 17% of PostgreSQL's.

At f558196 the two systems took turns three times, without `--ignore-error`. They had eight cores to themselves, but the
host was taking about 40% of the machine's CPU time away, so both rates are a third of those above.

| Run | PostgreSQL | Regionfast | Share |
| --- | --- | --- | --- |
| 1 | 10,019 | 5,681 | 57% |
| 2 | 10,777 | 6,034 | 56% |
| 3 | 9,575 | 5,010 | 52% |

No client stopped early, and `check` passed afterwards.

## The planner

| Query | At first | Now | PostgreSQL |
| --- | --- | --- | --- |
| The last pending payment of a merchant, among 200,000 | 0.9 s | 0.85 ms | 0.4 ms |
| An EXISTS in an EXISTS, under a join of 100,000 pairs | 14 s | 130 to 180 ms | 4 to 11 ms |

The second row's last two figures are of six runs each, after the TPC-C runs above. It took 293 ms before semi-joins
could move, at another hour. [The journal](../statistics.md) says what cured them.

## What a transfer pays

A transfer costs the SQL layer more than it did. `BenchmarkTransfer` in `internal/sql` runs that layer alone.

| Commit | Instructions | Microseconds, in five alternating runs | Allocations | Bytes |
| --- | --- | --- | --- | --- |
| eb4638d | 63,200 | 16.6, 19.5, 16.5, 18.8, 17.4 | 25 | 1,520 |
| f558196 | 98,400 | 23.0, 23.6, 23.1, 21.2, 23.4 | 24 | 1,584 |

The instructions are callgrind's count for 12,000 transfers less that for 2,000, with `GOGC=off`. About 22,000 of the
35,000 more are for [confirming what a transaction has read of the catalog](../statistics.md#what-a-transfer-pays),
and not for the features on this page. That cost has not been removed.

Over five regions, an insert whose trigger calls `pg_notify` took 71 ms, and one without the trigger 70 ms.
