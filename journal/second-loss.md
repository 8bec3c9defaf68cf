# A second region is lost while the first catches up

Status: in use (`kv/replica/failover.go`). [The results](results/2027-01-01-returns.md) have every run.

**Problem, and how we knew.** Five regions should survive the loss of one while another is still behind. At eb4638d every
range had taken a write only after 7 to 25 s, or never. [One candidate for each election](elections.md) mended the
"never", and in the simulator the rest took 3 s. On real processes it still took 8 to 10 s, and once 20 s.

The elections were not the cause: they were over after 2 s. The benchmark aims a transfer at every range, which is 12,000
transfers on top of 2,000 a second. The three regions that are left commit about 7,000 a second on two cores each. So
5 s is the least that these cores allow, and any other work that they do meanwhile adds to it directly. A trace of each
second (`bench return --trace`) showed three such things.

## What the trace showed

**Admission saw queues that were not there** (8d7626a). From the moment that us-east answered, the other nodes measured
queues of 10, 12, 5 and 5 ms, with half of their CPU idle. The figures were the same in every second and in every run,
which no real queue is. A leaseholder takes a prepare's time beyond the round trip to a quorum for queueing. It counted
us-east in that quorum, although a follower that is behind gets no live appends. So the longer trip to the next region
used up half of the 25 ms at which a node holds transactions back.

**Recovery ran inside the failover** (e2f182a). After a reboot each replica is
[in recovery](old-disks.md) until its leader has committed an entry without it. 40,000 replicas were cleared during the
failover, and 15,000 of them in its busiest second, because each new leader's first append drew a report. None of them
could count for a quorum afterwards, as they still lacked log.

**Catching up resumed too early** (90a4b41). It made way for 8 s after a peer's loss (c446536). In the run of 20 s the host
took CPU from the machine, and the backlog outlasted the 8 s. Catching up and lease transfers then took their share again,
and the backlog shrank at half the speed. A fixed time turns a slow failover into a very slow one.

## The options

| Option | Trouble |
| --- | --- |
| Let the flows back off by their own probes (the design until c446536) | A flow yields only to a queue on its link. Admission keeps the backlog at the gateways, so the link shows none. |
| Make way for a fixed time (c446536) | It is wrong exactly when the failover is slow. |
| Stop for as long as a region is down (not built) | The ranges then have a bare quorum for the whole outage, which is when catching up matters most. |
| **Slow to a trickle for 8 s, and then while transactions still wait, up to 30 s** | Ranges have a bare quorum for some seconds longer. |

A replica that a quorum needs is exempt from all of this.

| Build | Until every range had taken a write, s | CPU stolen by the host, s |
| --- | --- | --- |
| 94e71bf, before the three changes; cut | 8.1, 9.7, 20.2, 9.0 | 162 in 325 s |
| 28ac854, with them; cut | 6.3, 5.9 | 20 in 178 s |
| e43f4e4; kill | 4.9, 7.4, 6.3, 8.1 | 7 in 303 s |
| e43f4e4; cut | 14.8, never | 2,856 in 323 s |
| 0938632; cut | never | 3,646 in 308 s |

In the last two runs the host took so much that the survivors could not carry the load at all, and nothing here helps with that.
The host took less in the second run than in the first, and we had no machine time to leave each change out in turn. So the table does not say
what each is worth. The traces do show each cause gone: idle nodes measure 1 to 2 ms, and about 1,000 replicas a second are
cleared during the failover. Two scenarios in `sim/return_test.go` fail if the first or the second change is undone.

## Wrong guesses

- *Greetings are a few bytes, so they need not wait.* The bytes are few, but each greeting of a rebooted node costs an
  entry on every replica of its range.
- *The capped links are the limit.* They do run at 85 to 100% of the cap, but the cores are full at the same time.
  Only the last seconds of a backlog are bound by the links, those of the region that has the lost one's clients.

**Left open.** The goal of 3 s is out of reach while the measurement itself is 6 s of traffic. A third loss during those
seconds would find the returning region further behind than it could have been.
