// This program tries every order of three voters' steps in two terms, where a candidate counts its own votes. Messages
// may be lost, late or repeated, and a crash loses what is not synced. No term may be won twice, even by one voter.
//
// It then leaves out one rule at a time, to show which are needed.
package main

import "fmt"

const voters, terms = 3, 2

// messages is a set of requests and grants.
type messages uint32

func request(term, candidate uint8) messages { return 1 << ((term-1)*voters + candidate) }

func grant(term, candidate, voter uint8) messages {
	return 1 << (terms*voters + ((term-1)*voters+candidate)*voters + voter)
}

type hardState struct{ term, vote uint8 } // the vote is a voter's number plus one

type voter struct {
	hardState
	synced          hardState
	ballot, granted uint8    // the term of its open campaign, and who has granted that
	unsynced        messages // to send after the next sync
}

type world struct {
	voters [voters]voter
	sent   messages
	won    [terms + 1]uint8
}

func (w world) next(without string, visit func(world)) {
	for i := range uint8(voters) {
		step := func(change func(*world, *voter)) {
			next := w
			change(&next, &next.voters[i])
			visit(next)
		}
		was := w.voters[i]
		step(func(w *world, v *voter) { // a sync
			v.synced = v.hardState
			w.sent |= v.unsynced
			v.unsynced = 0
		})
		step(func(_ *world, v *voter) { *v = voter{hardState: v.synced, synced: v.synced} }) // a crash
		for term := uint8(1); term <= terms; term++ {
			if term > was.term {
				step(func(w *world, v *voter) { w.campaign(v, i, term, without) })
			}
			for other := range uint8(voters) {
				plainlyYes := term > was.term || term == was.term && (was.vote == 0 || was.vote == other+1)
				if other != i && w.sent&request(term, other) != 0 && plainlyYes {
					step(func(_ *world, v *voter) {
						v.hardState = hardState{term, other + 1}
						v.unsynced |= grant(term, other, i)
					})
				}
				counts := was.ballot != 0 && (term == was.ballot || without == "an answer is of the ballot's term") &&
					(was.term == was.ballot || without == "a later term closes the ballot")
				if w.sent&grant(term, i, other) != 0 && counts {
					step(func(w *world, v *voter) { w.count(v, other, without) })
				}
			}
		}
	}
}

func (w *world) campaign(v *voter, self, term uint8, without string) {
	v.hardState = hardState{term, self + 1}
	if without == "a candidate stores its own vote" {
		v.vote = 0
	}
	v.ballot = term
	v.granted = 0
	v.unsynced |= request(term, self) | grant(term, self, self)
	if without == "requests wait for the sync" {
		w.sent |= request(term, self)
	}
}

func (w *world) count(v *voter, from uint8, without string) {
	v.granted |= 1 << from
	if v.granted&(v.granted-1) != 0 {
		w.won[v.term]++
		if without != "a win closes the ballot" {
			v.ballot = 0
			v.granted = 0
		}
	}
}

func search(without string) string {
	seen := map[world]bool{{}: true}
	for queue := []world{{}}; len(queue) > 0; queue = queue[1:] {
		for _, wins := range queue[0].won {
			if wins > 1 {
				return "a term is won twice"
			}
		}
		queue[0].next(without, func(w world) {
			if !seen[w] {
				seen[w] = true
				queue = append(queue, w)
			}
		})
	}
	return fmt.Sprintf("safe in all %d states", len(seen))
}

func main() {
	for _, without := range []string{
		"nothing", "requests wait for the sync", "a candidate stores its own vote", "an answer is of the ballot's term",
		"a later term closes the ballot", "a win closes the ballot",
	} {
		fmt.Printf("without %q: %s\n", without, search(without))
	}
}
