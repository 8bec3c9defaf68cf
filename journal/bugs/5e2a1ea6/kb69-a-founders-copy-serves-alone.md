# KB69. A founder's old copy serves alone

Status: open. Found by an independent run of the known bugs on the real programs.

**How it shows.** The folder of a cluster's first node is put back to a copy from before the cluster grew. Its `--join` names
none of the others, and they are out of reach. It serves the old rows, and acknowledges commits that the cluster never gets.

**Cause.** Its disk, flags and messages are [bit for bit](../r3-early-copies-serve-alone.md) those of a cluster that never grew.

**What has been done.** It [stops when it meets another node](kb16-a-founders-copy-destroyed-replicas.md), and harms none.
Its folder keeps what it committed. Left to try: without a reboot, the stamp page knows that the node has had peers.

**Test.** `TestAFoundersCopyThatHasServedAloneStopsAndHarmsNobody` in `server/node` has it as an expected failure.
