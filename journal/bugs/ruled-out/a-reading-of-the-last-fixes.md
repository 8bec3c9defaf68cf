# A reading of the fixes after ef833857

Someone who had written none of them read these changes briefly. Nothing in the table was tested by that reader.
The reading found that [a keepalive passed a joined transaction](../new-keepalive-passed-a-joined-transaction.md).

| Suspicion | Why it does not hold |
| --- | --- |
| A feed waits for ever if a subscription is dropped or disabled between parts. | A drop waits or is refused while a table is withheld. A disabled subscription still gets a worker, which undoes the parts. |
| A backup that crashes after its claim hides the earlier ones. | Its folder has no manifest, so a restore passes over it as over any unfinished backup. Nothing reads the claim, so older places need none. |
| `Delta.Then` skips a CHECK. | It drops only an earlier test that a kept one implies, with the same column and comparison. The new change's tests stay whole and last. |
| A parked read is forgotten. | The new flag only skips the search for a prepare, and every request is parked through `addParked`. |
