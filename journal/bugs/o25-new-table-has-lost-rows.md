# O25. After `recover`, a new table had the rows of a lost one

Status: fixed.

**How it showed.** The surviving catalog had missed a `CREATE TABLE`, whose rows survived. The next table got its keys.
A new index or column likewise took over a lost one's entries or values, and a node that had the lost catalog cached
went on using it.

**Cause.** The catalog's counters went back with its range, and nothing told SQL of a recovery.

**Fix.** Each unsafe recovery has a number, which shows in the generations of the ranges that it rescues. Before a new
transaction goes by the catalog, one transaction mends it for that number (`sql/catalog/mend.go`). It moves the counters
of ids, spaces and index numbers on by a million. To check that a new table's keys are empty would not do, as a lost
member of a table group has its rows among another table's. A table's first `ADD COLUMN` afterwards reads its rows, and
rewrites them if any has a field of a lost column. A new label of an enum gets a rank that no lost one had; a row with a
lost label [shows a name that says so](new-recover-leaves-doubt.md).

The first version made a restore of such a cluster list each of the skipped numbers as garbage, which took 40 s for ten
tables. They are now taken as runs.

**Test.** `TestWhatALostSchemaChangeWroteNeverShows` and `TestWhatAMendingSkipsIsAFewSpans` in `sql`. The first was
seen to fail with each of five parts undone in turn: the leaps of spaces and of index numbers, the stray fields, the
ranks, and the mending before a transaction. The second fails without the runs, and `TestALostRoleLeavesNothingToANewOne`
without the leap of ids, which had no test.

**Cost.** After a recovery, the keys of new tables and indexes are four bytes longer, and a lost table's rows go on
taking space. The catalog has two new optional fields, which an older binary ignores. Protocol: the order has a number.
