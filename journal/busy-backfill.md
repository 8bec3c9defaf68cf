# Indexing rows that never stand still

**Problem.** A chunk of an online build commits only if none of its rows has changed in an indexed column. When that failed it locked, and so queued
behind the writers of the busiest rows while it held up those of all the others. An outside check saw 240 rows take 15 to 40 s under faults.

**Choice.** Once a build has begun, a writer that moves a row's entry also writes it. So a chunk that fails is read again, and leaves out the rows whose
entries have moved: the busier a row, the sooner it is left out. Only after four tries does it lock what remains. It must compare entries and not columns,
since a writer that changes a column without moving the entry (of an expression, or a partial index) writes nothing.

Five regions on one loaded machine, 240 accounts, 20 transfers a second on 24 of them, `CREATE INDEX` on the balance, in whole seconds:

| | Builds | Median | Slowest |
| --- | --- | --- | --- |
| One try, then locks | 17 | 5 | 19 |
| Four tries that leave out moved rows, then locks | 12 | 3 | 5 |

**What failed.** Also making the chunk smaller after each failure, down to four rows, took 3 to 7 s, and in
`TestAnIndexBuiltWhileRowsChangeMatchesItsTable` did not finish in a minute: apparently rows were added at the end faster than such chunks got there.
