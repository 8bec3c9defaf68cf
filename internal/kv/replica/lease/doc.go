// Package lease decides which replica of a range may answer reads alone, and who stands for election when that one
// is lost. It does no I/O and reads no clock: callers pass in the time, and carry out the effects.
//
// # Promises
//
// Raft lets any follower depose a healthy leader, which could then miss a write. So a follower that acknowledges a
// leader promises to elect nobody else while its node supports the leader's node (package liveness). The lease ends at
// the highest timestamp that a quorum's support reaches:
//
//	n1 [10 ======= 19)
//	n2                [19 ======= 28)    a read at 17 is n1's; a read at 19 is n2's
//
// Holder is the leader's side of that, and Voter is every replica's. Safety rests on one rule, Voter.free: no request
// for a vote reaches Raft, and Raft asks for none, until every lease that the replica stood behind is over.
//
// # Elections with one candidate
//
// A region's loss starts 12,000 elections at once, on busy nodes, where a round may take a second. Raft's random
// timeouts then make candidates throw away each other's terms. Here a pre-vote round (Ongaro's thesis, 9.6) picks one
// candidate, and only that one begins a term:
//
//	the leader names its successors --> it falls silent, and its support is about to lapse
//	--> the first in line asks for pre-votes --> each voter backs the best that it has heard
//	--> the support lapses --> with a quorum of pre-votes, the candidate asks Raft for real votes
//
// An unanswered request is sent again, in the same term. A candidate that hears of a better one withdraws. So does one
// whose log is too short to win, and it names who should stand in its place. A voter backs a candidate only for so
// long, so one that can speak but not hear delays the election once. None of this is needed for safety: the real vote
// is plain Raft.
//
// Where a lease should live is package placement's business.
package lease
