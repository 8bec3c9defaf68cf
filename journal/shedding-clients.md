# A node that is short of CPU sheds clients before leases

**Status:** in use. The code is `cluster/health/shedding.go`, `neighbours.go` and `sql/pgwire/dismiss.go`.

**Problem, and how we knew.** On [50 machines](fifty-machines.md#the-third-cluster), p99 was 3 s at 80,000 transfers a second while the median server had an idle core. The merchant's
leaseholder ran a full share of SQL clients. So did nodes whose hosts took one core, until they were sick and gave up everything. Leases can go only to four nodes in other regions.
Clients can go to nine in the same one. These are single nodes of that run, in cores:

| The node had | Its process | The tunnel | Idle |
| --- | --- | --- | --- |
| Only followers (sick, with little stolen at the time) | 0.7 | 0.3 | 2.1 to 2.3 |
| Followers and clients | 1.0 | 0.5 | 1.9 |
| Followers, clients and leases (the median node) | 1.5 | 0.6 | 1.1 |
| All of those and the merchant | 1.9 | 0.5 | 0.7 |

## The options

Only the last was built. The others were weighed by argument.

| Option | Trouble |
| --- | --- |
| Answer a share of the transactions with `57P03` | [It was tried](weak-survivors.md#what-failed-and-wrong-guesses), and made a hot loop. Ordinary pools also keep the connection, and come straight back. |
| Cap the sessions | A pool cannot tell a cap from a dead node. It pays a TLS handshake for each request that it diverts, or it shuns the node, probes it, and fills it again. |
| Hand whole batches to a neighbour | No client would see an error, and it would help one that knows a single address. But the node keeps the sockets, TLS and a wake-up for each exchange, and adds two messages. We estimate that it saves half as much. Each batch also crosses the slow node twice more, and a neighbour's death becomes `40003`. |
| Send all clients away, as a sick node does | It locks out an application that knows one address. `pgbench` against one node makes that node the busiest by design. |
| **Send whole clients away, one after another** | Each of their connections ends with one `57P01`, as in a drain. Behind one proxy there is only one client, and so no degrees. |

A pool either uses a node or shuns it, so the degrees come from the number of application servers. A client is sent away only while a neighbour reports sessions of it.

| Part of the rule | What it is for |
| --- | --- |
| The node's work waits over 5 ms, and twice as long as its neighbours', in three rounds of four | Nobody loses a connection for one flush, or at a low load. |
| It has under two thirds of their spare CPU, and uses over half of its supply | Nodes that share cores, or are all busy, keep their clients. |
| It asks its neighbours each round while its work waits | Their pings are 2.5 s apart among 50 nodes. After a surge each node would have thought itself alone. |
| Clients return when it has as much to spare as they do, or half of its supply | The gap between the two thresholds is wider than a quarter of the clients. |
| They have 30% to spare, and two thirds of the region take clients | Each connection that moves costs a neighbour a login. |
| A node that is starved sends half and then the rest, and is sick only if its work still waits a second later | Leases cost a trip to another region. |

## Results

In the simulator, one node of four in a region loses half of its CPU at 60% of the peak (`TestANodeThatIsALittleShortOfCPUShedsClientsAndKeepsItsLeases`).
Its clients leave after 1.9 s, it keeps its leases, and p99 is 160 ms from the third second on.

In the model at 15,000 transfers a second, on a quiet machine, no node sent any client away. p99 was 168, 167 and 378 ms, against 4,817 (on a busy host), 176 and 167 before.
So the merchant's node is not short of CPU there, and those runs show neither a gain nor a cost. Nor were clients sent away when one node lost half of its core at 7,500 a second.

## On 50 machines, the first rule shed too much

46d9f32a had the first rule, among other changes. In rising steps p99 was 234 ms at 60,000 transfers a second, 332 at 80,000 and 472 at 100,000, and at most two nodes were sick at the end of any 15 s.
That is one run, so we do not know this change's share. But 15 to 25 nodes had clients away at once. After us-east was cut off, us-central had nodes with 235 to 446 commits a second and 1.2 idle cores,
beside others with 3,400 and 0.5. A cold jump to 100,000 did not recover, and nor did that cut.

| What the logs and samples showed | The rule since |
| --- | --- |
| Neighbours with a fifth to spare counted as having room, and paid a login for each connection. | They need 30%, unless the node is starved and has under half of their spare CPU. |
| Half of a region shed. When one more did, all took every client back at once. | A busy node needs two thirds to take clients. Clients come back a step at a time. |
| One round of a mild shortage sent all clients away. | It sends half. |
| A return needed up to 64 s without one slow round, on hosts that cause such rounds all the time. | It needs 2 to 16 s with spare CPU, and a bad round costs one round. It needs none if the others have little room and the node half as much again. |
| Clients came back by their number, though 16 of the 20 had hardly any sessions. | Steps go by sessions. |
