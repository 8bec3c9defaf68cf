# One busy or locked account, or one bad link, should hold up only the payments that must use it

This page is the design as it was planned. The pages in the table say what was built, and where that differs. Paths are under `internal/`.

| Rule | State | Bugs |
| --- | --- | --- |
| 1. Throttle what is short. | **Built,** for [ranges](busy-ranges.md) and rows. | LA1 and LA2 are fixed. In a general overload of 50 machines [the merchant is starved](fifty-machines.md#the-tenth-cluster). |
| 2. A refusal is quick and cheap. | **[Built](busy-ranges.md#quick-refusals).** | LA4 is fixed in the simulator, but **not on real nodes,** where others waited 8.7 s. |
| 3. All gateways agree on the executor. | **[Built](rows-accounts.md).** | PA1, PA2, EA2 and LA6 are fixed. |
| 4. A whole transaction is never stranded in a queue for locks. | **Built:** shipping again, turns, and [leaving any queue](one-deadline.md). | PA3, PA4 and LA3 are fixed. HA2 and K71 are much rarer, but open. K77 is open. |
| 5. One deadline bounds all waits. | **[Built](one-deadline.md).** Wound-wait was tried, and not kept. | LC1 is fixed. |
| 6. A healthy node ends no connection. | **[Built](busy-ranges.md#shedding-stays-and-stays-off).** Shedding gains a little, so it stays, and is off by default. | K81 and CA3 are fixed. |

The lanes, fairness, the two discounts and the separate counts of late calls are gone.

## The problem, and how we know

Independent tests of 94960018 found these on five nodes with the real round trips. In all but LA4 and LA6 the nodes were nearly idle. No balance was wrong.

| Bug | What happened | Cause, and what showed it |
| --- | --- | --- |
| LA1 | One locked account made payments between other accounts wait 18.8 s, on a pool of their own. | They share the statement's lane, which takes a wait for a lock as overload. With lanes that never narrow, they waited 0.4 s. |
| LA2 | Waiters for eight locked rows stopped another role's hot row for 26 s. | `ship.maxRunning` is one count for the cluster. Without it, the wait was 0.4 s. |
| LA4, K59 | Beside an account at twice its peak, others in the same pool waited 16 s. On 50 machines they waited 59 s. | A refusal keeps its connection for 0.7 s. With refusals at once they waited 0.9 s, but that took nearly all the gateways' CPU, and up to 30% of the account's rate. |
| LA6 | Long statements on a hot row choked one executor after another, and others waited 25 s. | By reading, a member never rests, even when it has lost its turn. |
| PA1 | A flapping node drew all hot payments, which waited over 30 s. | It published the shortest reach, and probation did not apply. |
| PA2 | One broken link cut a row to 230 payments a second, with waits of 42 s. Losing the region cost 3.5 s. | There were two executors, and late answers narrowed the lanes. |
| PA3, PA4 | After a short outage or `LOCK TABLE`, a row took seven payments a second for over 15 s. | Payments that were sent back took its lock one by one. |
| LA3, HA2 | Whole transfers waited 15 s behind interactive ones. | The groups had one turn in each length of the queue. |

A review counted 22 controllers that react to load. They act on a node, a statement or the cluster, and none on the range or the row that is short.
It also slowed one shard in the simulator, and offered a merchant there twice what it commits. Each cell has two seeds, and the answers were not checked.

| Pools, and build | The merchant's commits a second | Median wait of others on its node, s | Refusals a second |
| --- | --- | --- | --- |
| Ample, as it is | 283; 141 | 8.5; 5.1 | 6,100; 6,500 |
| Ample, with a ceiling for each range | 320; 328 | 0.13; 0.14 | 5,500; 5,000 |
| 300 a node, as it is | 152; 263 | 6.2; 7.1 | 1,500; 1,600 |
| 300 a node, with that ceiling and refusals after 50 ms | 315; 340 | 0.19; 0.16 | 15,600; 14,900 |

With no ceiling at all, the merchant committed nothing. A grant for each shard gained nothing. On small pools either rule alone left bystanders waiting over a second.

## What counts as done

| Test | At 94960018 | Required |
| --- | --- | --- |
| A bystander's longest wait, beside a locked account or one at twice its peak | 9 to 26 s | 1 s on its own pool, 4 s on a shared one |
| The busy account's own rate meanwhile | as low as half of its peak | 90% |
| A payment at a sound node, under one flapping, lossy or broken link | up to 42 s | 10 s, and never much worse than the region's loss |
| `ledgercheck` with 150 payers, seed 701 | one attempt in seven over 10 s | no whole transaction over 10 s, and none hangs |
| The model at twice its peak, or after all nodes stall for 5 s | has collapsed to 12,500 a second on a busy host | 90% of what its cores carry, and normal 10 s after the backlog |

`checks/run ledger groups overlap` and the seeds 7103 and 7401 must pass at full length. The three ledgers may lose a twentieth of their peaks. None of these has been measured on the built steps.

## Rule 1. Throttle what is short

There are three things that can be short: a node's cores or disk, a range's shard, and a row's one core at the executor. Each gets one kind of `admission.account`, and a transaction needs credits only in those that it is known to use.

**Ranges.** No message changes.

- `need.node` in `kv/admission/ticket.go` becomes a `Scope`, which is a node, a range or a row. `Ticket.Acquire` takes scopes. `Router.locate` (`kv/route/admit.go`) adds one for each range, and `Router.unanswered` (`credits.go`) names the late ranges.
- `Ticket.noteCommit` (`late.go`) cuts the range's `ceiling`, on the gateway's own node too. A range's account is made at its first late commit, and lapses with its ceiling, so a healthy cluster pays one look at an empty map.
- The node's ceiling is cut only if most of the ranges that were used there in the period are late, as on a full link. The trial lacked that.
- `Store.TakeRequestWaits` (`kv/replica/credits.go`) reports the third quartile of the shards, and not the mean, so that one shard does not shrink the node's grant.

**Rows.** This is built, and LA1 and LA2 are fixed. [Rows' accounts](rows-accounts.md) says where it differs from this plan: it needs no version, and has no `parked` message.

- A row's account replaces the statement's lane. `EnterLane` takes the row's hash in place of the text's. The row is the first of `LostSpeculation.Contended`, or the one that `refused` (`refusals.go`) remembers for a retry, beside its `ranges`.
  A transaction that has met no hot row needs no such credit, even while `contentionShare` ships all runs of its statement.
- `ship.message` gets a new kind of reply, which also has `Row`, the key that held the member up, and `Queued`, its time in the queue for a turn or a core (`kv/group/turn.go`). Only `Queued` and a refusal narrow that row's account.
  A wait for a lock, a refused group and the trips do not. Until the version allows the new kind, a gateway narrows for refusals alone.
- A second new kind, `parked`, says that a member waits for a lock. Its gateway gives the credit back at once.
- Parked members do not count in `ship.maxRunning`. The bound on them is one of the choices below.

**Test.** In the simulator, slow one shard thirtyfold on nodes of eight cores, with pools of 300, and offer a merchant there twice its peak. Bystanders must wait under 1 s, and the merchant keep 90%. A second story holds one row for 25 s with 5,000 waiters, while another hot row is paid.
The simulator's `session.ship` (`sim/groups.go`) takes no lane today. Move `EnterLane` and `LeaveLane` from `runner.sendShipment` into `ship.Service.Ship` first, or no story can see them.
`TestALaneIsNotNarrowedByWaitsThatAreNoOverload` is expected to fail until then. `TestLateAnswersAloneNarrowALaneToWhatTheExecutorCanRun` must keep its limits, with an executor that reports `Queued`.

## Rule 2. A refusal is quick and cheap

No message changes. Land it together with rule 1.

- In `Ticket.wait`, a waiter at a range's or a row's account is refused after 50 ms. `refusalPause` and the sleep in `LeaveLane` do not apply to it. A remembered retry is refused before any SQL runs, as it already waits there.
- Refusals then rise tenfold. So `Limiter` gets a token bucket for quick refusals, sized at a tenth of the gateway's cores. When it is empty, refusals are held as today. It takes its time from `base/host`.
- The `53000` has a detail that names the busy range or row, and a time to come back that grows with the backlog.
- `rememberFor` is 3 s, and a retry waits longer than that in a full pool, so it loses its age. It must outlast the longest time to come back.
- The examples and `docs/clients.md` all back off exponentially from 100 ms, with jitter, after they have given the connection back. The examples now begin at 10 ms or less.
- Six counts and `LoginsQueue` now decide whether a gateway is crowded. They are in `admission.go`, `roles.go`, and `kv/route`'s `admit.go`, `credits.go` and `cutoff.go`. One test replaces them: over 32 of this role's transactions here are older than 300 ms. One function then chooses `53000`, `57P03` or `40003`.

**Test.** Rule 1's first story with one shared pool: bystanders under 4 s, and refusals under a tenth of the simulated CPU. `TestARefusalForABusyRowFreesItsConnectionSoon` is expected to fail until then.

## Rule 3. All gateways agree on the executor

**Built,** in `server/core/groups.go` and `cluster/detour`. No message's layout changed.

- A node at the end of a detour is a candidate, by the gossip of its greetings. News of hot rows takes detours too.
- A silent peer counts in a node's reach at its last round trip.
- A node that finds over half of its active peers dead or `Shaky` adds a minute to its own `Gossip.Reach`. Older builds compare that figure in the same way.
- Greetings begin when a ping is overdue, so a way stands by before the peer stops counting as live ([EA2](bugs/94960018/ea2-one-broken-link-takes-a-sessions-lock.md)).

The finder's experiment had each gateway pass over the peers that *it* finds `Shaky`. We did not take that, since one flapping link would then give two executors again. A verdict that the node publishes is the same for everyone.

The tests are in `sim/executor_test.go`.

[Rows' accounts](rows-accounts.md) has the rest: a successor keeps the job, lossy links count for probation, and long members rest.

## Rule 4. A whole transaction is never stranded

**Built: shipping again.** The executor marks a receipt if the reason passes: a closed gate or turnstile, a migration, or its own outage. The mark is an error beside the fate `sentBack`, which older gateways pass over, so it needs no version.
`run.Policy.Defer` starts the transaction afresh, after pauses of 0, 0.25, 0.5, 1 and 2 s. A member with a short timeout, or at a gate that a reader keeps closed, is sent back for good as before.

A wrong guess: we first marked only gates, migrations and outages, and PA4 still waited 18.1 s. A log showed that most members had met a *turnstile*, which `LOCK TABLE` closes before the gate.

**Built: turns.** A recall is passed over for at most six single lockers (`participant/queue.go`). The finder's experiment gave the groups every second turn, and that failed `TestGroupsServeACrowdOnSeveralHotRowsInTurn`, in which nobody may wait 30 s.
Our guess is that a recall on several rows often wastes its turn, as it lacks the others. The variants differ from the built code only in `maxPassedOver`, or as the row says.

| The groups' turn comes | A member's longest wait behind 40 tellers, s | A teller's, s | Longest wait in the crowd, s |
| --- | --- | --- | --- |
| By age, as before | 4.7 to 4.9 | 9.9 to 10.0 | 19.1 to 26.6, in 16 seeds |
| After one single locker, counted since their last turn | 0.6 to 0.7 | 12.0 to 12.1 | over 30, in 4 seeds of 4 |
| After three | 1.1 to 1.3 | 10.5 to 10.7 | 20.2 to over 30, which failed 1 seed of 24 |
| After three, as a head start of 10 or 15 s only | not measured | not measured | up to 29.2 and 29.7, in 16 seeds each |
| **After six** | 1.8 to 2.0 | 10.2 to 10.4 | 19.5 to 26.5, in 16 seeds |

Counting since the groups' last turn, and not since the recall came, also failed `TestAMemberThatHasQueuedAtItsGatewayHasLessTimeAtTheExecutor`.

**Built: leaving any queue.** See [its own page](one-deadline.md).

**Planned.** Deferred payments poll a closed turnstile, which took about 1,300 shipments a second for 300 payments a second. They should wait for it as they do for a gate (`gateWait`).

The tests are `TestGroupsAndSingleLockersTakeTurns`, and those in `sim/stranded_test.go` and `sql/session/runner_ship_again_test.go`.

## Rule 5. One deadline

**Built,** as `kv.Deadline`. [Its own page](one-deadline.md) says where that differs from the design, and why wound-wait was not kept.

## Rule 6. A healthy node ends no connection

Measure `balance_load` again after rules 1 and 2, on and off alternately, three times each. If the ranges overlap, delete `cluster/health/shedding.go` and its tests. The setting is then accepted and ignored, and the changelog says so.

Whether a node should have clients is now decided in `Core.ClientsShouldLeave`, `shedder.decide`, `Router.turnsClientsAway`, `Cluster.IsShorthanded` and `node.answerHealth`. One method of `Core` returns one of *welcome*, *no new clients* and *leave*, with a reason. The router, the listener and `/health` all ask it.

**Test.** Uneven load with no fault for a simulated minute, in which no client is sent away.

## What goes

| Deleted | Replaced by |
| --- | --- |
| The 61 lanes, `noteLate` and `SetTripToExecutor` | A row's account |
| `fairness.go`, and the rates that it gossips, which stay on the wire as zeros | Nothing. It misses its target, and is off in a loss. |
| The two discounts, `server/core/slowdisks.go` and the halving in `steeringDelay` | Subtracting the quickest recent sync |
| Six tests of crowding, and `LoginsQueue` as a seventh | One test |
| Nine places that count time spent | One deadline. `maxDeferrals` [stays](one-deadline.md). |
| `keepsGroupsOut`, `Insist`, `FailForRecall`, and a recall's growing waits | Nothing. Wound-wait did not win, so they stay. |
| Shedding | Nothing, if it gains nothing |
| Five deciders on clients | One method |

Of the review's 22 controllers, the lanes, fairness, the discounts, the count of late calls and shedding go. One comes, the bucket for refusals, so 18 are left. The ceiling stays, with more scopes.

## Choices to build both ways

Keep each loser as a patch in `results/`.

| Choice | One way | The other | Judge by |
| --- | --- | --- | --- |
| Where a member waits for a lock | At its gateway. The executor keeps only the recall, and a new message calls the waiters back. | At the executor. When that is full, a newcomer displaces the youngest waiter of the row that has most. | LA2's wait, the executor's heap, and the first second after the lock ends |
| What narrows a row | The reported `Queued` | Refusals alone, with a bound of half a second's work at each row. That needs no new message. | The row's rate at twice its peak, with clients that give up after a second |
| An empty bucket | Hold the refusal | Refuse at once anyway | A shared pool's wait against the busy account's rate |
| A successor as executor | It stays while it has hot rows. | The central node takes over after 20 s of health. | The pause at the return, against the longer trips meanwhile |
| A long member | It rests at the executor. | It goes back after its first patience, and is rehearsed at its gateway. | LA6's wait, and whether it ever commits |
| Whole lockers | The deadline alone | The deadline and wound-wait | Attempts over 10 s in `ledgercheck`, and lost runs |

## The order of the steps

1. Put shipments' credits and `Policy.Defer` under the simulator. Write the stories of rules 1 and 2 as expected failures. Have random seeds cross `-hot-rows` with partial cuts and flapping links, and check waits there.
2. Build ranges' accounts and quick refusals together, with the bucket and the clients' back-off. They need no version, and should end K59 and LA4.
3. Build rows' accounts and parking, and delete the lanes. That should end LA1, LA2 and PA2.
4. Let members rest (LA6), keep a successor, and count lossy links.
5. Build the deadline, and then try wound-wait (K71, HA2).
6. Delete fairness, the discounts and the tests of crowding, one commit each, and run `-overload` after each. Decide on shedding.
7. Measure the table of what counts as done, and the three ledgers' peaks. Rewrite `docs/architecture/overload.md` as these rules, and have somebody else attack it under load.

## What the built steps were checked with

Each new test of a fix failed without it, and the simulated ones pass ten seeds of ten. The first form of the test of turns had 25 tellers, and passed without the fix, since a recall already has a head start of 5 s.
Three sets of 1,000 fresh seeds passed, half of each with `-hot-rows`: from 6810001 and 6820001 with every second turn, and from 6830001, 6840001, 6850001 and 6860001 as built.

The finders' scripts ran on five real nodes, on four cores of a busy machine. These are all of their runs, with the longest wait of a payment.

| Bug | Before | An earlier form of the fix | As built |
| --- | --- | --- | --- |
| EA2 | 12 of 12 locks lost | | none lost in 6 failures |
| PA1 | over 30 s | 3.2 s | 2.7 s |
| PA2 | 34 to 42 s | 13.3 s | **20.0 s, so it is open.** It was 4.1 s with lanes that late answers never narrow. |
| PA3 | 17.2 s | 7.9 s | 8.4 s |
| PA4 | 21 to 27 s | 18.1 s, and a second run of that kind for its log | 7.2 and 7.8 s |
| LA3 | 16.9 s | 2.3 s with every second turn, where the interactive clients kept 1.7 of 3.7 a second | 4.5 s, and they kept 2.9 of 3.8 |
| HA2 | 13.2 and 14.6 s | | **16.0 s, so it is open.** 23 of 37,697 whole transfers took over 10 s. Its control was not run. |

No rolling upgrade was run with these steps, and no peak was measured.
