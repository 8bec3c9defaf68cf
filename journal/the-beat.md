# A busy node replicates on a beat

Status: in use. The code is `kv/replica/beat`, `network/transport/hold.go` and `server/node/tempo.go`.

**Problem, and how we knew.** Below saturation, [being awake cost most](first-steps-of-the-new-data-path.md). On 25 nodes
at 1,200 transfers a second, a transfer took 52 frames, 7.7 syncs and 51 wake-ups of a thread.
