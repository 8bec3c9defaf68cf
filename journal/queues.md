# A queue with workers in every region

**Problem, and how we knew.** In `regionfast bench queue`, four regions got no job at all. `SKIP LOCKED` read its candidates at
one snapshot, and tried only as many as its `LIMIT` in each trip. Near workers took jobs faster than a far one could walk
through its old list.

Four workers a region and 20,000 jobs, on one machine with a load average of 90 to 150. Each step adds to the one above,
and had one run of 10 s.

| Step | Trips for a claim | Jobs/s | In the slowest region |
| --- | --- | --- | --- |
| Before | no bound | 60 | 0 |
| The leaseholder chooses among spare rows, and the scan waits for no deletion | 3 | 93 | 8.8 |
| Lock straight from the index's entries | 2 | 104 | 10.4 |
| Lock among the last run's entries while the index is read, and ask one range | 1 | 146 | 13.8 |
| PostgreSQL, over the same links | | 153 | 8.0 |

Three runs of 20 s, in turns with PostgreSQL, then gave 141, 150 and 155 jobs a second against its 147, 151 and 149. The slowest
region did 17 a second against 8. The median was 110 ms against 46, the p99 300 to 410 ms against 510, and the longest 1.2 s against 0.6.
That longest wait has not been explained. In the runs that we looked at, the rows' lease was in us-east, where a commit takes
68 ms. PostgreSQL's primary is in us-central, where it takes 43.

**The choice.** A request for locks names candidates in order, and says how many it wants (`kv.Choice`). The leaseholder
passes over those that are locked or have changed. The plan remembers how many spare rows it has needed, so a query that
skips nothing reads nothing extra. If the candidates lie in several ranges, each grants its best, and the gateway gives
the surplus back. A guess from the last run counts only if the fresh index confirms it (`sql/exec/queuehead.go`).

**Options that were not built.**

- The index's leaseholder could claim entries. That takes two trips and a second kind of lock, and does not serve a
  queue that is sorted, or filtered at the gateway.
- Workers could begin at random offsets, which breaks `ORDER BY`.
- The region's own replica could give the candidates with no trip, but it may lack an urgent job that has just committed.

**Wrong guesses.** We expected about 130 jobs a second from two trips. A trace showed that a scan with a limit asks two
ranges at once, and that the index's second range was in another region: a claim beside the head's leaseholder took 35 ms.

**What is left.** A lock that is taken in vain hides its job from the others for one round trip. A queue that is ordered by its
primary key, and whose jobs are updated, still waits for the commits at its head. A filter that turns rows down costs
the third trip. A volatile filter, and a claim after its transaction has written the queue's own table, read no spare rows, so a far
worker can still starve with those.

**Joins, `FOR SHARE` and earlier writes** starved too at first. Now every table that is locked is read outside the transaction, and
its stored row travels through the plan wherever its key does (`sql/plan/skiplocked.go`). The leaseholder chooses among the keys of
the table that has the most distinct ones, and the other tables' locks take a second trip. In a test where five jobs go during each
trip, such claims now take one trip or two. A joined table that is not locked is read in the transaction, for the spare rows too.

**Attacks.** For 50 s, workers in five regions claimed from both ends, and deleted, moved or gave back their jobs. Two nodes were
killed, two were paused, and splits were asked for. Of 6,040 jobs none was done twice or lost, and each claim had its order and its
count. Each job that was put back ahead of a queue's head was the next to be claimed. On one node, 72 shapes of query were compared with
PostgreSQL, in their rows and in what they left locked. [One differed](bugs/new-skip-locked-showed-a-spare-rows-error.md).
A bulk load into a busy queue was not tried.
