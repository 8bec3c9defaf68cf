# KB69. A founder's old copy serves alone

Status: fixed where only the data folder is old. Where the whole machine is, no fix is possible, and the guarantees state that as a limit.
Found by an independent run of the known bugs on the real programs.

**How it showed.** The folder of a cluster's first node was put back to a copy from before the cluster grew. Its `--join` named
none of the others, and they were out of reach. It served the old rows, and acknowledged commits that the cluster never got.

**Cause.** All that the node knew of its peers was in the folder that had been put back.

**Fix.** A node lists five of its peers in a file outside that folder (`disk/syncstamp/peers.go`), which it writes before it
answers an admission. Those that the folder does not know count as if they were in `--join`. So the copy
[waits for them](../r3-early-copies-serve-alone.md), and then catches up as any old disk does. The list only ever gives a node
more to ask, so to lose it is no worse than never to have had one.

| Other design (by argument) | Why it lost |
| --- | --- |
| Note the peers in the stamp page | A reboot loses that, and a restore usually comes with one. |
| Refuse a lone folder whose files are copies, by their inodes | A one-node database could not be moved or restored. A snapshot of the disk keeps the inodes. |
| Give new nodes no vote until the founder's `--join` names them | A founder with no `--join` could not grow. |

**What is left, and why it must be.** The list may be lost with the folder: the whole machine is put back, or the copy starts on
another machine or in a new container. (A copy at another path [now finds the list](../94960018/k4-copy-at-another-path.md).) Take any design in which a one-node database restarts by itself after a
reboot, and can grow without new flags. Compare two runs, which begin with a lone founder that is switched off.

1. It is switched on again. The design must let it serve.
2. An image is taken of all its storage. It is switched on, four nodes join, and a row commits. It is cut off from them, switched
   off, put back to the image, and switched on.

At the last start the node has the same storage and flags in both runs, and gets no message in either. So it serves in the second
too, and lacks the row. It [stops when it meets another node](kb16-a-founders-copy-destroyed-replicas.md), and harms none. Its
folder keeps what it committed. `regionfast status` warns of a node whose `--join` names no other.

**Test.** `TestAFoundersCopyWaitsForThePeersThatItsMachineHasListed` in `server/node` fails without the fix.
`TestAFoundersCopyThatHasServedAloneStopsAndHarmsNobody` runs with no list, and checks that limit.

**Cost.** A node with peers writes one small file outside its folder, by default under `/var/tmp`. The first five admissions wait
for it to be synced. To go back to one node on purpose, from such a copy, the operator must remove that file, which the log names.
