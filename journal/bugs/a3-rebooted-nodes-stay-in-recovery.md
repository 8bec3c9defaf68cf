# A3, R7. Rebooted nodes said that they were ready long before they could vote

Status: fixed.

**How it showed.** Two machines rebooted, and a region was lost five seconds after both were ready. Up to 20,000 of 60,000
ranges stopped until that region was back.

**Cause.** There were three. A replica is cleared only after its leader's greeting, and greetings were paced for the sake of
clients. A replica in recovery did not apply its log, so splits since the last checkpoint came back one generation at a
time, each waiting for a greeting. And `/health/ready` did not look at any of it.

**Fix.** Greetings to a node in recovery are not paced while another node is down or in recovery too. A split's commit is
stored, and a replica in recovery applies what its log knows to be committed. `/health/ready` answers 503 until the
replicas are cleared, unless none has been for ten seconds: those wait for other nodes, and the node can serve the rest.

A wrong guess: with only the first and the last of these, the reproduction still failed. The nodes had found 5,000 of their
20,000 replicas, and cleared them all, when they said that they were ready.

**Test.** `TestARebootedNodeFindsItsLatestSplitsByItself` in `sim`, `TestGreetingsAreNotPacedWhileTwoNodesCannotVote` in
`kv/replica/transfer`, and `TestReadinessWaitsForReplicasOnlyWhileTheyAreBeingCleared` in `server/node`.

**Cost.** A rebooted node is ready later: two with 20,000 replicas each took about four seconds, on four cores for the whole
cluster. It takes SQL connections as early as before.
