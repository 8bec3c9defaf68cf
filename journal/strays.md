# A transaction keeps its age at any gateway

**Status:** in use.

**Problem, and how we knew.** After a cut [on 50 machines](fifty-machines.md#the-third-cluster), one of the merchant's transfers waited 26.6 s, and no other transfer over 11.3 s.
Gateways admit the oldest transaction first, but only the gateway that had refused one knew its age. Reading the code showed three ways to lose that age.

- The client finds no connection for a second, and goes to another node.
- The transaction is admitted, and its commit outlasts the client. The repeat needs a credit at the same busy leaseholder only to learn that its key is used.
  The gateway had forgotten it, since it had been answered.
- It is admitted at once, and ends in doubt. It had no age, since it had never waited.

Each costs a second wait through the whole backlog. `TestABacklogIsServedInOrderAlthoughItsClientsChangeGateways` reproduces the first with ten real limiters and one leaseholder
that is away for two seconds. Its longest wait was 8.1 s, and is now 3.3.

**The choice.** A gateway tells the nearest 64 nodes the fingerprint and age of each *stray*. That is a transaction whose client has hung up, has been sent to another node, has had a commit take over 0.9 s,
or is not back 0.5 s after a refusal. It sends one message in 100 ms at most, with the oldest 256. A cluster with no backlog sends none.
The fingerprint is a hash of the batch's parameters and texts, so it needs no idempotency key, and covers reads too.

| Other options, none of them built | Why not |
| --- | --- |
| The leaseholder remembers idempotency keys | It never sees a refused transaction. To ask it would add a call for each try, at the node that is busiest. |
| One node for each fingerprint keeps its age | Each first refusal needs a trip to another region, in case the transaction is known there. |
| Tell of every refusal | Most clients come back to the same node, so most of those messages would be in vain. |
| Queue and never refuse | Clients hang up after a second, and each then costs a login. |
| Let the client send the age | No driver does. |

**What it does not mend.** A request that times out in its pool has reached no node, so its age starts when one first sees it. A node that is cut off can tell only its own region.
A transaction that is sent a statement at a time is still known only by its session. The news can come after the retry, which is then refused once more.
