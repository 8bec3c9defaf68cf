# Testing each safety rule by itself

**Status:** built. The list is [rules_list_test.go](../internal/check/lint/rules_list_test.go).

**Problem, and how we knew.** Our planted bugs had been chosen with the tests in view. A review took out sixteen other
rules of eb4638d. Thirteen passed the default tests, and twelve of those, all out at once, gave no wrong answer in 3,000
seeds. One of them surely matters: if voters ignore their floor, a short scenario loses an acknowledged commit.

- **More seeds.** *Cost:* 3,000 found nothing, at 0.2 s each. *It shows:* nothing about a rule that needs three rare
  events in a row.
- **A simulator scenario for each rule.** *Cost:* each must steer real elections into one interleaving, and breaks
  when timings change. *It shows:* that a client is harmed without the rule.
- **One replica, put by hand in the state where the rule decides (chosen).** *Cost:* about 5 ms a test. *It shows:*
  that the rule is kept; the harm is argued in the test's message.

We chose the third for the replica, liveness and the clock, and scenarios for the gateway, whose code waits. We did not
build the second for the rules of the replica, apart from the floor. Each test says what harm would
follow, but only for the floor is that shown by a lost commit.

**What going through the code gave.** 164 rules. For the lock table, the clock and the log we first tried the random
tests that were there, as those had looked strong:

| Package | Rules tried | Noticed by its existing tests |
| --- | --- | --- |
| `raftlog` | 19 | 19 |
| `replica/locks` | 22 | 18: its model test has no schema change, and did not show a scan that is not validated |
| `clock` | 12 | 7: the other five need a time server to be replaced, or a disk to lag, at one exact moment |

**It found one bug,** in reading for the rules of snapshots: [a crash during an import](bugs.md) could bring a deleted
row back. Two of our new tests could not fail at first, which only the planted bugs showed. In one, every batch happened
to end at a multiple of three versions, which was the harmless place.

**The price.** A planted bug names a piece of source text, so whoever rewords that line must update the entry.
`TestSafetyRulesStillFit` says which, in a second.

## Checks that another rule covers

Taking one of these out alone gives no wrong answer, so none has a planted bug.

- **`prepare` asks for no word to the gateway while a change of members is proposed.** `Stored` then leaves the voters
  out of the leader's word, and the gateway counts nothing without those. Each of the two covers the other, and
  `TestAGatewayCountsNoVotersWhileTheyChange` has the case.
- **`prepare` proposes the deferred outcomes first.** `proposeEntry` does the same for every entry.
- **`takeAnnouncements` ignores an announcement that is not newer.** Its number would not be the next, which ends the
  promise.
- **A peer's restart clears the support received from it.** That support was promised, and the restarted node waits it
  out before it votes.
- **`Admit` refuses a write to a row that another transaction has locked.** Locks are a courtesy. The holder's own
  prepare checks that the row is unchanged.
