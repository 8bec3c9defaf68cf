# Knowing who is alive without pinging everyone

Status: in use. This entry dates from 4ba4592.

**Problem.** A node's idle cost should not grow with the cluster. At 150 nodes it sent 732 packets a second, and at 25 only 197. Its four active peers were not the cause: it pinged every
*passive peer* each 0.6 s. Gateways and lock tables must know within about two seconds that a passive peer has died, and pings also carry the news that a batch of the directory was lost.

| Option (only the first and last were built) | An idle node's pings a second, among 150 and 1,000 | Trouble |
| --- | --- | --- |
| Ping everyone, and more slowly beyond 150 | 250, 250 | the cost; and among 1,000 a death goes unnoticed for 5 s |
| One node in each region reports on the rest | flat, but for those five | they are on the path of every failover |
| Believe a rumour of death, as SWIM does | flat | one broken link kills a node for all, and needs a way to refute it |
| **A slow round, which a rumour hurries** | about 50, 50 | a death costs each watcher one ping to everyone |

**The choice** (`cluster/liveness/pings.go`). A node watches its active peers and the next two live nodes by id, and pings 20 passive peers a second. A watcher whose peer is late tells everyone, and each then
asks that peer itself. Every verdict is still first-hand, so nothing else in the protocol had to change. Among 100 simulated nodes all know of a death within 2.2 s, and of a region's within 2.3.

**What it needed besides.**
- *A node with news pings everyone,* at the old rate, for five rounds. So a node that keeps publishing costs what it did before, at most 250 pings a second.
- *Nobody watches the link between two passive peers.* So whoever waits on one, for an answer or for a lock, has it pinged at once.
- *Support is given only to a node that asks.* Otherwise passive peers would gain and lose it each time that the rate changed.
- *A change among the nodes visits only the replicas that share them.* Among 1,000, some node is always changing.

**What still grows.** Each node holds connections to all others, copies a table of all peers with each answer, and sends each change of the directory to all. [The first version's results](results/first-version.md) have the figures.
