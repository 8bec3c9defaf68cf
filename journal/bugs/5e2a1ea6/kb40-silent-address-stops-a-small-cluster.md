# KB40. A cluster of one or two nodes does not start while an address in `--join` is silent

Status: open. An independent test of the known issues confirmed it.

**How it showed.** Two nodes had a third address in `--join`, whose node had never run. Both restarted, and served nothing
for the 45 s of the test. Start that node, or take it out of `--join`.

**Cause** (read). Their folders could be copies from before the cluster grew, which only the silent node would know. This is
the cost of [the fix of R3](../r3-early-copies-serve-alone.md). [An attempt to skip the wait](../../telling-a-current-disk.md) after a mere
restart let old folders serve.

**Test.** `TestASmallClusterRestartsBesideASilentAddress` in `server/node` is expected to fail.
