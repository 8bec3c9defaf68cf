# A7, K5, A4, A5, T7. Schema changes and setval waited 16 s for a lost node

Status: fixed.

**How it showed.** After a region was lost, `CREATE TABLE` and `setval` took 16 s. So did every payment in a table that
a migration had closed, and every INSERT that needed the sequence.

**Cause.** A lease on the catalog was renewed only through the catalog's range, so it had to outlast that range's slowest
failover: 14 s, counted from a mark that could be written only after the loss.

**Fix.** A lease now also needs a grant of 4 s from a majority of five guarantors, which needs no range
(`kv/cataloglease/guarantors.go` has the argument). A changer marks the row as before, stops the grants, and waits only for
the last one. The rule is unchanged: a change commits above the end of every lease whose holder has not acknowledged it.

A prepare must land within its gateway's lease, which would now end during a failover. So a copy that is sent later
carries the lease's later end, unless a change to what the transaction has read is waiting. `setval` waits for nodes that
are known to be lost before it locks its sequence. `regionfast verify` times a schema change and a `setval` at each loss.

The simulator broke the first draft. A guarantor forgot a mark after 14 s and granted again, and the holder then vouched
for the timestamps of readers that had waited since the change. Guarantors now refuse so old a reading.

**Test.** `sim/guarantor_test.go`, with nine planted bugs.

**Cost.** Protocol, and a second row for each process. Each node exchanges five small messages a second. A commit of
more than 4,096 keys or 1 MiB that needs over 3 s, and formerly 13 s, is tried a second time, with the catalog's range.
A changer that reaches no majority of a lost node's guarantors still waits 14 s, as for rows of an earlier version.
