# HA1. Lost nodes stop a table that is polled under LOCK TABLE

**Status:** open.

**Who found it.** An independent test of recorded histories.

**How it showed.** Five machines of a region failed 2.5 s apart. A table that a reader polled under `LOCK TABLE` took no insert for 13 to 14 s, while another never waited over 0.2 s.

**Cause.** By reading, the poller renews the closing of the table's gate while it holds the lock. That commit waits until each lost node's lease on the catalog has ended, and each new failure extends the wait.

**Test.** `TestAPollerThatWaitsForLostNodesKeepsNoWriterOut` in `sql/session` is expected to fail. It stands in for the wait, and finds the gate locked during it.
