# A node with flapping links won and lost its leases again and again

Status: fixed.

**How it showed.** A node's links stalled for 1.5 s in each 4 s. Its leases went home between the stalls and were lost
in each: 2,519 elections in 20 s, a p99 of 2 s, and a longest wait of 5.8 s.

**Cause.** A lease went home as soon as the home's replica was current. Nothing remembered the last loss. The node was
never found sick, as between the stalls it was as quick as any.

**Fix.** Each node counts the lapses of its own support for each peer (`liveness/flaps.go`). A relapse puts the peer on a
probation of 5 s, which doubles each time up to 20 s. No lease that could stay goes to it meanwhile.

**Options.** Counting deaths would miss a stall that ends the support, and is too short to count as a death. Doubling
at every lapse would give minutes of probation for one bad half-minute, so only a lapse after a probation doubles it.

**The longest probation was ten minutes at first,** and `regionfast verify` failed on that within three minutes (seed 7401).
Each of its faults is a relapse, so one node's leases stayed away for 25 s, 43 s and then over a minute, and the cluster did
not settle. An operator who waits for healthy ranges between restarts would have waited as long.
`TestTheClusterSettlesSoonAfterAnyNumberOfFlaps` fails with that limit.

**Test.** `TestAFlappingNodeGetsItsLeasesBackEverMoreSlowly`, with ten stalls of 2 s. With 2.5 s between them the leases
are lost twice, and with 12 s four times. Without the fix they are lost ten times.

**Cost.** After a second loss within a minute, leases stay away from home for 5 s more. A first loss costs nothing.

**Wrong guess.** The probation first held back the relief of a lost home's nearest region too. But a restart just before
a second loss can count as a relapse, and `TestALeaseRestsThoughASurvivorHasForgottenItsLostHome` saw leases move late.
Relief is spared, as it already rests for a minute.

**What is left.** A node on probation can still win an election, or be given the lease of one that is sick or draining.
A leaseholder that restarts forgets its peers' probations. A node that stalls less often than every 20 s loses its leases each time.
