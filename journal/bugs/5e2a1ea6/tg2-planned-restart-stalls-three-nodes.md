# TG2. A planned restart stalls a cluster of three for two seconds

Status: fixed. It was a regression. An [independent test of the witnesses](attack-on-witnesses.md) found it.

**How it showed.** After SIGTERM of any one of three nodes, reads and writes on the others waited for 1.9 s. With 5e2a1ea6 none took
over 0.09 s. A `node drain` beforehand did not help, and a read with a timeout of 1 s got `57014`. Four nodes had no such stall, nor had five
on three machines, nor three with `--clocks-never-stop`.

The guarantees admit this wait when a machine is lost. For a restart, the manual names a stall only after SIGKILL.

**Cause** (read). A node that leaves does not give back its loan of time, so `panel.awaitsLoan` waits that out.

**Fix.** A node that exits gives its time up for good, and tells the others (`clock/farewell.go`). A drain alone cannot, since the node goes on as a follower.

**Test.** `sim.TestAGentleRestartOfOneOfThreeNodesDelaysNoRead`, whose node now says farewell as a server does, and `TestOneOfThreeNodesThatEndsInGoodOrderHoldsNobodyUp`.
Both were seen to fail without the fix.

**Cost.** An exit takes 20 ms longer. A kill still holds three nodes up for 2 s.
