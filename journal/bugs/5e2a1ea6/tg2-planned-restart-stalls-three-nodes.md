# TG2. A planned restart stalls a cluster of three for two seconds

Status: open. It is a regression. An [independent test of the witnesses](attack-on-witnesses.md) found it.

**How it showed.** After SIGTERM of any one of three nodes, reads and writes on the others waited for 1.9 s. With 5e2a1ea6 none took
over 0.09 s. A `node drain` beforehand did not help, and a read with a timeout of 1 s got `57014`. Four nodes had no such stall, nor had five
on three machines, nor three with `--clocks-never-stop`.

The guarantees admit this wait when a machine is lost. For a restart, the manual names a stall only after SIGKILL.

**Cause** (read). A node that leaves does not give back its loan of time, so `panel.awaitsLoan` waits that out.

**Test.** `sim.TestAGentleRestartOfOneOfThreeNodesDelaysNoRead` is expected to fail.
