# Runs of 1 January 2027: losses and overloads on one machine

Five nodes with 60,000 ranges, 1 million accounts and the standard workload, on a virtual machine of 32 cores (AMD EPYC)
whose host had other tenants. Each region is pinned. "Stolen" is how many seconds the virtual CPUs waited for the host
during the whole run, all added up; a run of 75 s has 2,400 such seconds. Each row is one run, and none is left out.
[`losses.sh`](losses.sh) has the commands. [The journal](../credits.md) says what was learned.

## At f558196

`journal/results/losses.sh`, with four cores for each region and nothing else on the machine. Every ledger passed its check,
no transfer failed, and **every run met its targets.**

**The peak is 10,378/s,** held for 60 s with a p99 of 161 ms, after five minutes at 10,000/s (p99 163 ms). At 11,105/s
p99 was 226 ms. 228 s were stolen in those nine minutes. Each loss is at 70% of the peak, 7,264/s, and lasts 28 s.

| Lost | How | Every range written, s | Longest wait, s | Waits over 2 s | Normal after, s | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- |
| us-east | kill | 3.9 | 3.8 | 2,380 | 4 | 1 |
| us-east | cut, TLS | 5.3 | 5.1 | 5,753 | 5 | 1 |
| us-east | kill | 4.4 | 4.4 | 3,260 | 5 | 3 |
| us-east | cut | 4.5 | 4.4 | 3,544 | 4 | 27 |
| us-east | kill, TLS | 5.6 | 4.9 | 5,685 | 6 | 8 |
| us-east | cut | 3.6 | 3.5 | 2,451 | 4 | 4 |
| us-east | kill | 4.0 | 4.3 | 3,541 | 4 | 2 |
| us-east | cut, TLS | 5.3 | 4.9 | 4,967 | 5 | 2 |
| us-east | kill | 3.6 | 3.6 | 2,544 | 4 | 1 |
| us-east | cut | 3.3 | 3.4 | 1,513 | 3 | 3 |
| us-central | cut | 3.6 | 3.5 | 2,006 | 4 | 119 in these five |
| us-west | kill | 3.5 | 3.5 | 2,005 | 4 | |
| eu-west | cut, TLS | 5.5 | 5.4 | 4,543 | 6 | |
| eu-central | kill | 3.4 | 3.3 | 1,689 | 3 | |
| the merchant's leaseholder, one of ten nodes | cut | 4.1 | 4.2 | 1,401 | 4 | |

The goal of no wait over 2 s was reached in none. The runs further down are at 10,000/s, which is 96% of this peak. They
are a harder test than the targets ask for, so the two tables do not show what the changes between them gained.

**Three times the peak for 60 s:** 114% of the peak was answered in the worst five seconds, and the regions got 94 to 106%
of an equal share. Waits were normal 57 s after the load fell. 295 s were stolen. That is one run.

**The loss at the peak and the restart have no verdict at this commit.** Their last ones are below, at 14,000/s. We also
started a flood and a loss at the peak with two cores for each region, on a machine that was losing about 40% of its CPU to
its host. Neither had ended when it was stopped after six minutes. The flood committed 3,200 a second, of a supposed peak
of 7,000. After the loss, the backlog was still there four minutes after the load had fallen to 3,500/s. Most nodes then
got about one of their two cores, and together they also made 10,000 to 15,000 refusals a second. We do not know whether
they could have carried that load without the refusals. If so, that overload outlasted its cause.

## Earlier runs of that evening

All but one were stopped at the verdict, so **their ledgers were not checked.** No transfer failed in any of them.

### Four cores for each region

In steps of 8 s, 8afafcf held 14,000/s with a p99 of 164 ms, and not 16,000. Losses are at 10,000/s, and last 23 s.

| Build | Lost | How | Every range written, s | Longest wait, s | Normal after, s | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- |
| 8afafcf, with d76e777 and 1d7e13e | us-east | kill | 4.4 | 3.9 | 5 | 9 |
| the same | us-east | kill, TLS | 6.3 | 6.1 | 6 | 1 |
| the same | us-east | cut, TLS | 6.3 | 6.3 | 6 | 1 |
| 8afafcf | us-east | cut, TLS | 7.2 | 6.5 | 15 | 3 |
| 8afafcf | us-east | cut | 5.6 | 5.3 | **never** | 10 |
| 10fa9d8, two nodes in each region | the merchant's leaseholder | cut | 5.3 | 5.3 | 6 | 13 |
| 10fa9d8, with 5332a28 | us-central | cut, TLS | 9.6 | 8.7 | **never** | 46 |

In both runs that were never normal, the backlog was gone within 10 s, and p99 was then about 200 ms in most seconds.
The run's last second had a p99 of 336 ms in one, and 606 ms in the other. Such seconds came about every seven, as
[the garbage collector's](../collector-stalls.md) do.

| `bench stress`, `--peak 14000` | Build | Result | Stolen, s |
| --- | --- | --- | --- |
| `loss-at-peak --how cut` | 10fa9d8 | every range led in 3.4 s; 88% of the peak in the worst 5 s; normal 10 s after the load fell | 271 |
| `restart` | 10fa9d8, with 5332a28 | first answer after 9 s; 135% of the peak in the worst 5 s; normal after 30 s | 121 |
| `flood`, stopped after 45 s | 10fa9d8 | a mean of 62% of the peak; regions' shares 90 to 104% | 640 |
| `flood`, stopped after 45 s | 10fa9d8, with 5332a28 | a mean of 100%, and 76% in the worst 5 s; shares 95 to 102% | 429 |

### Two cores for each region, beside other work

The other half of the machine had five times as much work as cores. The peak was taken to be 7,000/s, and not measured.

| Run | Build | Result | Stolen after loading, s |
| --- | --- | --- | --- |
| us-east cut at 4,500/s, TLS, 30,000 ranges | near 8afafcf | every range written in 6.2 s; longest wait 5.8 s; normal after 11 s | not read |
| us-east cut at 5,000/s, while it was profiled | 64bb9fd | every range written in **12.7 s**; longest wait **12.8 s**; **never** normal | 208 |
| `flood --hold 30s` | 64bb9fd | **40%** of the peak in the worst 5 s; shares 95 to 106% | 488 |
| us-central cut at 4,800/s, TLS, 30,000 ranges, six runs | near 5332a28 | longest waits of 6.9 to **15.1 s**: see [the journal](../connection-storms.md) | 38 to 71 |
