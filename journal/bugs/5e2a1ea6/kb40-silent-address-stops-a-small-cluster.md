# KB40. A cluster of one or two nodes does not start while an address in `--join` is silent

Status: a limit, which the guarantees state. An independent test of the known issues confirmed it, and a second reader has checked the argument below.

**How it showed.** Two nodes had a third address in `--join`, whose node had never run. Both restarted, and served nothing
for the 45 s of the test. Start that node, or take it out of `--join`.

**Cause** (read). Their folders could be copies from before the cluster grew, which only the silent node would know. This is
the cost of [the fix of R3](../r3-early-copies-serve-alone.md). [An attempt to skip the wait](../../telling-a-current-disk.md) after a mere
restart let old folders serve.

**Why no fix is safe.** Nodes A and B have C in `--join`, and are stopped. Compare two runs.

1. They are started again. C has never run.
2. Their folders are copied to two other machines, and started there. C joins, and a row commits. Those machines are stopped, C is cut off,
   and A and B are started again on the first machines.

A and B have the same folders, stamp pages, lists of peers and flags in both runs, and no word from C in either. If they serve in the first, they lack the row
in the second, where only two disks are old and `--join` is as the guarantees ask. An address that refuses connections shows nothing, as C may only be restarting.

**Test.** `TestASmallClusterWaitsBesideASilentAddress` in `server/node` demands the wait, and that the error names the address.

**A fix that was taken back.** Commit 1e6aa062 let a small cluster start after a mere restart beside an address that refuses connections.
With it, the former machines of a cluster that has since grown, if resumed with their memory, served old rows while the later nodes' processes were down.
That traded a wait for a wrong answer, so it was reverted.
