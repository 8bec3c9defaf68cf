# A starved node is told by its supply of CPU

**Status:** in use. The code is `cluster/health/supply.go`. It adds to [the earlier rule](sick-nodes.md).

**Problem, and how we knew.** That rule goes by the CPU that a node uses, and needs six bad rounds of half a second in eight. While a region is away the
survivors differ in their use anyway, so it then asked for much more. A node with a sixth of a core was never found, and p99 was 18 to 32 s. Bursts were missed at any time.
On 50 machines about eight nodes at a time lost 1.5 to 2.5 of their four cores to their hosts, and at most two were sick.

**The choice.** A node publishes its *supply*: what it used, and what its cores spent idle or on work of low priority, within its quota. A busy node keeps its supply.
One that is starved is 30% below both its own usual supply and its peers'.

| Part of the rule | What it is for |
| --- | --- |
| Two rounds in a row, or three in eight | A pause of any length falls within one round. |
| Its work waits in the last of them | A node that copes keeps its leases. |
| Below its own usual supply | A smaller machine is only busy. |
| Below its peers' in that round and the next | All may be starved together, and their word comes late. |
| The peers have a tenth to spare, queue for under 15 ms, and are not losing CPU themselves | Nodes that share full cores each have only what they use. Leases need somewhere to go. |
| No trial while the supply is short | A trial between two bursts would pass, and any trial holds up the node's clients. |

A milder rule needs three rounds in four, and no usual supply. The node has under 85% of its peers' supply and under half of their spare CPU, and uses no more than they do.
It comes from 50 machines at 40,000 transfers a second. Five nodes there had 1.5 to 1.7 cores against 2.2, from the start. Admission held their queues at 21 to 27 ms,
which was never four times their peers'. They kept their leases and rationed credits, so that 8% of all transfers waited for over 2 s.

## Results

`TestAStarvedNodeIsFoundWhileARegionIsAway` simulates 15 nodes at half of their peak, with eu-central dead. One node of us-east is slowed. Each cell has when it was sick,
and the worst second's p99 from 3 s on. There is one seed. Each row includes those above it.

| | Five sixths lost | Three quarters, for 1.5 s in every 3 |
| --- | --- | --- |
| Before | 4.1 s; 4,054 ms | never; 909 ms |
| By supply, with handovers spread over 1.5 s and not 3 | 1.4 s; 2,442 ms | 1.4 s; 175 ms |
| Its leases lapse at once if it gets under 40% of what it used | 1.4 s; 2,559 ms | the same |
| Its clients stay away while it has under 40% of its neighbours' supply | 1.4 s; 531 ms | the same |
| **Work need wait only twice as long as at the peers, and not four times** (on a later base) | 1.1 s; 298 ms | 1.0 s; 174 ms |

With half lost the node copes, and p99 stays at 175 ms. With two thirds lost it is sick after 0.8 s. Five sixths meets the target of 400 ms only narrowly, since the leases take
over a second to lapse and be won. Transfers that were due before that wait for up to 4 s.

**Real processes miss that target.** These are a72ec992 and the same without this entry and [the flushes' rests](tail.md), on a quiet machine of 32 cores. The model had 21,000 ranges
and 7,500 transfers a second. Nine seconds after eu-central was frozen, five busy loops began on the core of one node of us-east. Each cell has three runs.

| | Sick after, s | p99 of the fourth second, ms | Of the sixth | Of the seventh |
| --- | --- | --- | --- | --- |
| Before | 3.4; 3.1; 3.5 | 4,063; 3,015; 2,490 | 2,163; 1,114; 459 | 1,311; 590; 184 |
| After | 1.5; 1.1; 0.9 | 1,311; 1,081; 639 | 385; 233; 483 | 246; 188; 225 |

So p99 is under 400 ms after five or six seconds, and not three. The old rule did find this node, whose peers were busy enough. The loss of half a core was not run on real processes.

## On 50 machines

With this rule 31c725ad had a p99 of 186 ms at 20,000 transfers a second, 294 at 40,000 and 190 to 217 at 50,000. The run before had 409 and 14,450 ms at the first two, on other
machines and without some other changes. Five to eleven nodes were sick at any time.

The next limit was the merchant's leaseholder. It took its share of the leases of sick nodes, ended with 3,971 in place of 1,200, and rationed credits. So a sick node now passes over
the successors that are full, and an overloaded node passes on the leases that it holds for a sick one (`kv/replica/reshape/fullnodes.go`). That has run only in the simulator.
Leases that lapse do not pass over full nodes. An overloaded node that is not sick still keeps its full share of clients, which is half of its CPU.

## Where the lapsed leases go while a region is away

At 6000843a the case of five sixths failed. The order of succession spared us-central, as if all of us-east were lost. So ten of the 16 leases that lapsed went to
eu-west, which had eu-central's clients too, and their backlog queued there for 45 ms. A sick node now spares the region that really has a lost one's clients.

| Worst p99 from 3 s on, ms | Seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Sick after, s | 1.2 | 1.5 | 1.2 | 1.5 | 1.1 |
| Before | 1,013 | 793 | 305 | 414 | 254 |
| **A sick node spares that region** | 310 | 702 | 302 | 418 | 241 |
| Every leaseholder spares it (this changes a second region's loss too) | 310 | 658 | | 530 | |
| No region is spared while one is away | 404 | 694 | | 518 | |

Seeds 2 and 4 still miss the 400 ms. They find the node after 1.5 s, which leaves too little time for the lapse and the backlog. The test runs only seed 1.

## Ending the leases without a lapse

We had planned a new message, by which a node would end its own support and name the last timestamp that it had served. That changes the rule of leases, and turned out to be needless.
A leader that steps down already releases its followers, once what it has served is past. So a node that surrenders now steps down in every range. That costs it four messages a range,
and the lapse still comes if it cannot send those.

Each row includes those above it. Each cell has when the node was sick, and the worst second's p99 from 3 s on, in ms. The node loses five sixths.

| | Seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| b611df48 | 1.2; 310 | 1.5; 702 | 1.2; 302 | 1.5; 418 | 1.1; 241 |
| It steps down, and [sheds clients](shedding-clients.md) | 1.3; 583 | 1.4; 1,004 | 1.0; 264 | 1.5; 1,192 | 0.9; 177 |
| The simulated clients divide a shunned node's share evenly | 1.4; 1,152 | 1.4; 561 | 1.2; 213 | 1.6; 599 | 1.3; 215 |
| A deep shortage is confirmed by a round of 150 ms | 1.0; 406 | 1.0; 273 | 1.2; 213 | 1.1; 212 | 1.3; 215 |
| A healthy node too spares the region that has a lost one's clients | 1.0; 207 | 1.0; 210 | 1.2; 266 | 1.1; 240 | 1.3; 273 |
| **In place of that, it names new successors as it steps down** (on a later base) | 0.8; 192 | 0.9; 207 | 0.9; 262 | 0.9; 179 | 1.0; 178 |

Stepping down made things worse at first. A sick leader used to name new successors while it waited for the lapse, and now the names that it had given when healthy decided.
Changing those names also changed a second region's loss, and leases then came to rest later in 8 of 200 seeds of `TestALeaseRestsThoughASurvivorHasForgottenItsLostHome`.
The starved node's rounds of half a second also took 0.7 to 0.8 s, since the task that ends them waits for the core too.

**Real processes still miss the target, by one second.** These are 052458f3 and the same with all of those steps, in turns on a quiet machine of 32 cores. The model had 12,000 ranges and
7,500 transfers a second, and eu-central had been dead for six seconds. Each cell has three runs, in ms. The host was busy during the first run of the old build.

    tools/slow_node.py --loops 5,0,1 --at 7 --seconds 8 --away eu-central -- bin/regionfast --rate 7500 --ranges 12000 --accounts 200000

| p99 | Five sixths lost: the first second | The fourth | The fifth | The sixth | Half lost: the worst from 3 s on |
| --- | --- | --- | --- | --- | --- |
| Before | 4,588; 3,080; 3,539 | 2,294; 999; 1,212 | 1,311; 434; 852 | 1,049; 184; 344 | 311; 188; 184 |
| After | 3,539; 3,146; 3,146 | 1,245; 705; 819 | 803; 180; 213 | 188; 180; 180 | 184; 201; 270 |

The node was sick within about a second in every run, and well again 2.8 to 4.2 s after the loops had ended. When its clients came back, one second's p99 reached 303 to 401 ms.

We do not know where the remaining time goes. Transfers that were due in the first second still waited over 3 s, whether the leases lapsed, were released or were transferred. A profile of the starved
node's first three seconds, on a busy machine, is flat: stepping down took 7% of its CPU, and TLS handshakes with clients that it then refused took another 7%. So a message that ends all support at once may yet gain something.
`TestPaymentsDoNotWaitASecondForAStarvedNode` in `sim` is expected to fail. Its first second had a p99 of 2.4 to 3.3 s in eight seeds.

## Why nodes stayed sick

On 50 machines, several nodes were sick while their hosts took under half a core and two were idle. We read the cause from the code. The trial asked for half as much again as the node's
supply had been when it fell sick. A supply of 2 cores thus had to become 3, where a healthy node had 2.7. The probation also doubled up to ten minutes, though hosts change within one.
A shortage that showed in the supply now ends when the supply is back, with no trial, and after 12 s at most. Other trials ask for no more than the peers have.

On a shared machine, a node that could get 6.6 cores was once sick because its peers could get 15.7. A node that leaves half of its supply unused is no longer short by that rule.

## Wrong guesses, and what is left

- We thought that the leases were the trouble. But the clients came back to the starved node twice, because its neighbours were working off its backlog and so had queues.
- Whether clients should leave went by the slowest other node of the region. Among ten real machines one is always slow, and the decision changed every few seconds. The slowest quarter no longer counts.
- Clients now leave [by degrees](shedding-clients.md). Leases still go all together. On 50 machines half of them were about 0.3 of a core, so few shortages would be cured by half and not by the clients.
