# Runs of 2 January 2027: losses and overloads on one machine

Every node is its own process, and each region is pinned, on a virtual machine of 32 cores (AMD EPYC). There are five nodes,
60,000 ranges, 1 million accounts and the standard workload, unless it says otherwise. [`losses.sh`](losses.sh) has the
commands. Each row is one run, and none is left out. Every run that came to its end passed the check of its ledger, and no
transfer failed in any. Times are in seconds from the loss, and those that miss their target are bold.

"Written" is when every range had taken a write, for which the benchmark adds 15,000 transfers in two seconds. "Normal" is
no backlog, and a p99 of at most 300 ms from then on. "Rig" is the cores of the relay and the load generator together.

## Which figures hold

| Required | Result |
| --- | --- |
| Five nodes at 70% of their peak: every range written within 10 s, and no transfer fails | **Does not hold with two cores a region.** Of the fifteen losses of `losses.sh us-east others`, nine held at b7c94cd8. Five of the other six missed, later and on another machine, whose peak was not measured. At 415a7ea9, on shared cores, four of twelve held. It held in the few runs with more cores. The peaks are of new clusters. |
| 25 nodes with four cores a region: the same, and the backlog drains | **Holds** in five runs, one of them by 0.2 s. Two earlier runs with too small a rig missed. |
| 25 nodes with two cores a region | **Does not hold.** |
| 1,500 locking transfers a second, as in A2: no wait over 10 s, and the backlog drains | **Holds** in five runs. With 60,000 ranges and a write to each, on two cores a region, it does not. |
| A second region lost while one catches up: every range written within 10 s | **Holds** in all eight with four cores a region. With two cores, four of thirteen missed. |
| That with busy loops: no survivor gives up its leases, commits go on, and the backlog drains afterwards | **Holds** in three runs. |

## At 415a7ea9, on ten cores

Only ten cores were to be had, and the other 22 had other work, some of which ran on ours too. So neither series is quite that of
`losses.sh`. "Stolen" is the seconds for which the ten together waited for their host, in a run of about 80 s. The runs are in
the order in which they ran. The nodes and the generator were built with two changes to the rig: it may share the nodes' cores,
and it takes other loopback addresses.

**Five nodes of two cores, with the rig on the same ten.** After the second run the peak was found to be 3,863/s, of which
2,704/s is 70%. 3,455/s is the rate of the earlier series.

| Rate | us-east is | Written | Longest wait | Normal | Stolen | The generator was late by, p99 | Besides |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,455 | killed | **never** | **34.9** | **never** | 3.9 | 0.23 | profiled |
| 3,455 | cut, TLS | **never** | **38.5** | **never** | 2.0 | 1.47 | profiled; builds at idle priority |
| 2,704 | killed, TLS | **never** | **33.5** | **never** | 17 | 0.45 | tests at idle priority |
| 2,704 | cut | **never** | **35.4** | **never** | 40 | 0.56 | the same |
| 2,704 | killed | **26.5** | **26.8** | **never** | 16 | 0.14 | the same |
| 2,704 | cut, TLS | **never** | **30.5** | **never** | 20 | 0.40 | |
| 3,455 | killed | 5.3 | 5.1 | 5 | 0.3 | 0.01 | |
| 2,704 | cut, TLS | 8.4 | 8.1 | 8 | 0.2 | 0.08 | |
| 3,455 | killed, TLS | 6.6 | 6.5 | 8 | 0.2 | 0.04 | |
| 3,455 | cut | **never** | **36.9** | **never** | 0.3 | 4.13 | other tests were found on our cores as it ended |
| 3,455 | cut | 5.6 | 5.6 | 13 | 0.2 | 0.03 | other work took 120 s of our cores |
| 3,455 | cut, TLS | **12.5** | **12.2** | 20 | 0.3 | 0.14 | other work took 73 s |

**"70% of the peak" is a poor measure of the load here.**

- The machine's speed changes. Before the loss, a node used 1.2 cores in the first run, and 1.0 in the seventh, at the same rate.
  `losses.sh` measures the peak once, and up to half an hour before a loss.
- The peak is a limit on p99, and one stall decides it. After the eighth run, another search held 7,092/s for 10 s. It then
  failed to hold 7,092, 6,628, 5,789 and 4,725/s for 20 s, each by a p99 of 227 to 374 ms, and so reported 3,604/s.
- It is measured without TLS, and the runs with TLS get the same rate.

**Half the size, with a rig of its own:** one core a region and five for the rig, 30,000 ranges, 500,000 accounts and 8,750
connections. Two searches gave peaks of 1,410/s (71 s stolen) and 1,566/s (0.8 s), although far more can be committed. us-east
is killed, unless it says otherwise. At most 1 s was stolen, but for 4.7 and 26 s in the first two. Each cell has "written" and the
longest wait, for each run.

| Rate | As it is | One table of ages for all nodes | Ages kept for 30 s, and not 3 | `GOGC=off`, up to 4 GiB |
| --- | --- | --- | --- | --- |
| 987 | 5.8, 5.4 | | | |
| 987, cut, TLS | 7.6, 7.5 | | | |
| 1,400 | 4.1, 3.8 | | | |
| 2,100 | 5.4, 5.3 | | | |
| 2,700 | 7.6, 9.2; 6.2, 6.1 | | | |
| 3,200 | 4.5, 4.6; 6.9, 6.7 | 5.5, 5.1; 7.1, 7.0 | | 5.2, 5.5; 4.1, 4.3 |
| 4,000 | 8.7, 9.4 | | | |
| 4,800 | **21.1, 27.6; never, 32.6** | 8.1, **17.3; never, 34.2** | 8.5, **13.5; 23.6, 24.2** | **never, 38.2** |

So the 10 s held at up to two and a half times the reported peak. Every one of these runs missed its target for "normal". Where
we looked, waits had been normal, and then rose for a second or two, about 50 s after the nodes had started. In the one run whose
metrics we kept, that was when their stores compacted, all at once and each on its only core.

The table of ages was a file that the nodes shared, which shows the most that a protocol for it could gain. The simulator has no
noise, and agrees (`TestOverloadRegionLossAsInTheBenchmark -overload -loss-slower 4`, at 7a3e44c5, six seeds from 292003001):

| `-loss-share` | As it is | One table of ages | Ages kept for 30 s |
| --- | --- | --- | --- |
| 0.85: written | 7.4 to 9.5 | 7.4 to 9.5 | 7.4 to 9.5 |
| 0.85: longest wait | 7.2 to 9.1 | 7.3 to **10.4** | 7.2 to 9.2 |
| 1.0: written | **10.7 to 14.3** | **10.6 to 12.8** | **10.7 to 14.3** |
| 1.0: longest wait | **10.5 to 14.9** | **11.7 to 12.8** | **10.5 to 12.7** |

## 858e19d and later builds, side by side

These ran on a second virtual machine of the same kind, with no other work. Two clusters ran at once, on 16 cores each: two
for each region, and six for the rig. The builds took turns. "Stolen" is the seconds for which the 32 cores together waited for their
host during a pair of runs, set-up included. All had the later build's load generator (`--bin`), but for the six that say otherwise.

**Five nodes,** in runs 5 to 10 of `losses.sh us-east`, at 3,455/s. That is 70% of the peak of the first machine. Before the
loss a node used 1.1 to 1.5 cores with either build.

| Run | us-east is | 858e19d: written | Longest wait | Normal | Stolen | 85077daf: written | Longest wait | Normal | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | killed, TLS | **never** | **30.7** | **never** | 157 | **never** | **34.9** | **never** | 186 |
| 6 | cut | **28.9** | **28.3** | **never** | 157 | **24.4** | **23.7** | **never** | 186 |
| 7 | killed | 8.8 | **11.2** | 13 | 41 | 7.4 | 7.7 | 10 | 7 |
| 8 | cut, TLS | **18.3** | **17.4** | 19 | 41 | **12.4** | **12.1** | 12 | 7 |
| 9 | killed | 6.3 | 6.2 | 9 | 20 | **12.2** | **11.4** | 13 | 18 |
| 10 | cut | 7.0 | 6.6 | 9 | 20 | **11.2** | 9.8 | 12 | 18 |

**25 nodes** at 2,500/s, with us-east lost for 20 s. In none was every range **ever** written, or were waits normal again. Each was stopped at its
verdict, so its ledger was not checked, and its longest wait says little more than how long it lasted. "Unfinished" is of some
55,000 transfers, 3 s after the load ended. The draft is 12fff79e with the two changes that became 85077daf, and with
[three to admission](../bugs/k21-promise-3-needs-cpu.md) that were not kept.

| Build | Killed: unfinished | Longest wait | Cut: unfinished | Longest wait | Stolen |
| --- | --- | --- | --- | --- | --- |
| 858e19d | 19,065 | **45.6** | 19,614 | **29.7** | 127 |
| | 1,373 | **26.3** | 3,423 | **26.6** | 3 |
| | 4,882 | **27.2** | 13,031 | **27.4** | 7 |
| 12fff79e | 18,584 | **27.9** | 14,323 | **27.5** | 125 |
| | 15,868 | **28.6** | 8,555 | **27.9** | 13 |
| A draft | 14,923 | **28.3** | 3,776 | **26.7** | 3 |
| | 16,331 | **28.5** | 14,695 | **27.7** | 4 |
| | 16,286 | **27.8** | 8,389 | **28.5** | 8 |

So the old build collapses too. With little stolen it left 1,400 to 13,000 unfinished, and the later ones 3,800 to 16,300, so these
may be somewhat worse once they have collapsed. In two runs of the draft and one of 858e19d, the logs had one or two warnings of a sick node.
We did not keep whether that was a survivor.

Eight more runs reached our limit of 130 s before their verdict: two of 12fff79e, and six of 858e19d with its own generator, which
is slower to begin. Two on the first machine, at ten times as much work as cores, were given up too.

In the simulator (`TestOverloadRegionLossAsInTheBenchmark -overload -loss-nodes 5 -loss-slower 24 -loss-secure=false -loss-share 0.78`, four seeds)
every range was written after 5.9 to 6.7 s at 858e19d, and after 5.4 to 8.0 s with the draft less its changes to admission. Each had one longer wait, of
14 and of 23 s. At a share of 0.85, in six seeds, three missed the 10 s without those changes and three with them.

## At 79fbfde0, on 28 cores

The other four cores had other work. 25 nodes with four cores a region held 10,048/s for 15 s. Each loss lasts 20 s. The three
kills at 7,033/s followed one another on one cluster, and so did the two cuts.

| Nodes | Cores: a region, the rig | Rate | us-east is | Written | Longest wait | Normal |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | 4, 8 | 7,033 | killed | 7.0 | 7.2 | 15 |
| 25 | 4, 8 | 7,033 | killed | 9.0 | 9.0 | 16 |
| 25 | 4, 8 | 7,033 | killed | 9.8 | 9.5 | 15 |
| 25 | 4, 8 | 7,033 | cut | 6.2 | 5.4 | 14 |
| 25 | 4, 8 | 7,033 | cut | 6.5 | 6.3 | 14 |
| 25 | 2, 18 | 2,500 | killed | **never** | **31.4** | **never** |
| 25 | 2, 18 | 2,500 | cut | **never** | **28.1** | **never** |
| 5 | 4, 8 | 9,945 | cut, TLS | 6.3 | 6.0 | **17** |

In both runs on two cores the rig had room. In the kill, queues were up to 500 ms long, nodes took thousands of new connections a
second, and they committed less than was offered until us-east was back. The only such run at 858e19d did better (see below).
It did not when the two were [compared side by side](#858e19d-and-later-builds-side-by-side).

**A second region lost while us-east catches up** from an outage of 12 s, on five nodes of four cores: when every range was written.

| | us-central | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- |
| Killed | 4.0 | 4.8 | 4.8 | 8.8 |
| Cut off | 6.2 | 5.2 | 6.8 | 6.4 |

## Two cores for each region, beside other work

The rig had four cores. The other 18 had up to ten times as much work as cores, and before b7c94cd8 some of it ran on ours too.

**Five nodes, at b7c94cd8.** The peak was 4,936/s, held for 20 s on a new cluster (searched for just before b7c94cd8). Losses
are at 70% of that, 3,455/s.

| Lost | How | Written | Longest wait | Normal |
| --- | --- | --- | --- | --- |
| us-east | kill | 6.7 | 6.4 | 7 |
| us-east | cut, TLS | 5.8 | 5.7 | 6 |
| us-east | kill | 7.7 | 7.0 | 9 |
| us-east | cut | 5.2 | 5.2 | 9 |
| us-central | cut | 5.0 | 4.9 | 5 |
| us-west | kill | 4.9 | 4.9 | 5 |
| eu-west | cut, TLS | 6.6 | 6.0 | 11 |
| eu-central | kill | 6.8 | 6.3 | 10 |
| the merchant's leaseholder, one of ten nodes | cut | 6.5 | 6.3 | **23** |

After a restart of every node at that rate, the first answer came after 7 s, and waits were normal after 16 s. With three
times the peak offered for 15 s, 267% of the peak was answered in the worst five seconds, and waits were normal 2 s after the
load fell.

**Transfers that lock and read both balances,** 1,500 a second, with us-east lost. "The lanes" is
[this fix](../bugs/new-lane-closed-by-late-group.md). Drafts are builds that were never committed.

| Build | Ranges | How | Written | Longest wait | Normal |
| --- | --- | --- | --- | --- | --- |
| 858e19d, with logging | 6,000 | cut | not tried | 7.2 | 8 |
| With the lanes, and logging | 6,000 | cut | not tried | 6.0 | 4 |
| Just before b7c94cd8, `losses.sh function` | 6,000 | kill, cut, kill, cut, kill | not tried | 7.8, 5.8, 5.6, 5.7, 4.9 | 5, 4, 3, 4, 3 |
| 858e19d, for 50 s | 60,000 | kill | **24.6** | **38.8** | **38** |
| The same | 60,000 | cut | **34.4** | **47.2** | **never** |
| 858e19d, with logging, for 30 s | 60,000 | cut | **never** | **36.5** | **never** |
| A draft of the lanes, for 30 s | 60,000 | cut | **never** | **31.6** | **never** |
| With the lanes, for 25, 20 and 20 s | 60,000 | cut | **never** | **27.9, 23.9, 23.4** | **never** |
| A draft that runs the excess at the gateways, for 20 s | 60,000 | cut | **never** | **22.2** | **never** |

The shorter runs ended with transfers unfinished, so their waits say only how long they lasted. At 60,000 ranges the write to
every range is ten seconds' worth of this load, and all of it goes through one executor. Since the fix that node uses 1.6 to
1.9 of its two cores, where it used about 1.2, but it runs only some 2,000 to 2,500 a second.

**A second region lost while us-east catches up,** at 2,000/s, with links capped at twice the live traffic: when every range
was written.

| Build | us-central: kill, cut | us-west | eu-west | eu-central |
| --- | --- | --- | --- | --- |
| 858e19d, stopped after five and not checked | 7.2, 5.8 | 7.9, **10.1** | **13.9** | |
| With the lanes, before b7c94cd8 | 7.9, 9.6 | 9.0, 6.9 | **12.5**, 8.4 | 8.6, **17.8** |

In the two slow runs that we traced, the survivors' cores or their capped links were full. The slowest was the node with the lost
region's clients.

**That with a busy loop on each of the nodes' cores,** for 60 s, and us-central cut off (`losses.sh busy`). Each node then gets
about 0.7 of a core, which is too little for the load.

| Build | Nodes that gave up leases | Commits a second: mean, least | Longest wait | Refusals end, after the loops |
| --- | --- | --- | --- | --- |
| 858e19d | none | 1,370; 153 | 63 | 16 |
| 858e19d, while it was profiled | none | 1,007; 26 | 73 | 26 |
| Just before b7c94cd8 | none | 652; 86 | 80 | 34 |

Every transfer was answered in the end. The benchmark itself reports these runs as failed, since some of its writes to every
range waited for over a minute. We do not know how much of the fall from row to row is the load on the rest of the machine.

**25 nodes.** They held 3,300/s, and not 4,000 (p99 542 ms). That search was stopped at 4,800/s, and another at 3,300/s while
other work ran on its cores. In both the generator had collapsed. Losses are of us-east, at 2,500/s.

| Build | How | Written | Longest wait | Normal | The generator was late by, p99 |
| --- | --- | --- | --- | --- | --- |
| 858e19d | cut | **12.5** | **10.8** | **never** | 0.2 |
| A draft of the lanes, for 10 s | kill | 5.4 | 5.1 | 5 | 0.1 |
| Just before b7c94cd8 | cut | **23.9** | **23.5** | **24** | 0.8 |
| The same | kill | **never** | **84** | **never** | 35 |

In the last two the rig's four cores were full, and the nodes often had nothing to do. The last ended with 6,245 transfers unfinished.

For three runs the benchmark had a higher scheduling priority than other work: the last two of the locking transfers, and the
second losses at 858e19d.

## At 858e19d, on 24 cores

Five nodes of four cores held 14,207/s for 20 s, on a new cluster. 25 nodes held every step up to 8,000/s, the highest tried.

| Nodes | Cores: a region, the rig | Rate | Lost | Written | Longest wait | Normal |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 4, 4 | 7,264 | us-east, kill | 3.4 | 3.3 | 9 |
| 5 | 4, 4 | 7,264 | us-east, cut, TLS | 8.6 | 8.4 | 9 |
| 5 | 4, 4 | 9,945 | us-east, cut | 3.6 | 3.6 | 4 |
| 5 | 3, 9 | 7,400 | us-east, cut, TLS | 4.9 | 4.7 | 5 |
| 5 | 3, 9 | 2,000 | us-central, cut, while us-east caught up | 4.1 | 3.9 | |
| 25 | 4, 4 | 7,264 | us-east, cut | **18.6** | **18.4** | 19 |
| 25 | 4, 4 | 7,264 | us-east, kill | **25.9** | **25.0** | **never** |
| 25 | 3, 9 | 4,500 | us-east, cut | 6.3 | 6.0 | 6 |
| 25 | 3, 9 | 4,500 | us-east, kill | 6.3 | 6.2 | 14 |

In the two that missed, the relay took over two of the rig's four cores, and the generator ran up to 6 s late while the nodes'
queues were empty. So 25 nodes need a rig of six cores or more.
