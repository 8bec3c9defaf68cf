// This model asks when an open transaction may put off its trip to the clock's witnesses.
//
// One gateway runs any four statements and then commits. At any point its machine may be stopped with its clock, its
// lease on the catalog may be renewed, and another node may revoke the client's right. Every order of those events is tried.
// Two things must never happen: a statement that began after the REVOKE was acknowledged shows the client something
// stored, or a transaction with such a statement commits.
package main

import "fmt"

const (
	leaseLength = 2
	endOfTime   = 7
	statements  = 4
)

// rules is what the gateway does. The design has them all.
type rules struct {
	asksForReads    bool // a statement that is told something waits for witnesses before it answers
	asksForErrors   bool // and so does one that fails
	checksAgain     bool // and then compares its lease with the new time
	roundIsItsOwn   bool // that round began after the statement did, and is not an earlier statement's
	commitAsksAfter bool // the commit has a round from after the last statement that had none
}

type phase int

const (
	idle     phase = iota
	checked        // the rights are as the gateway's own clock says
	asked          // the witnesses have read their clocks
	attested       // the same, for the commit
)

type state struct {
	now, behind int // the true time, and how far the gateway's clock trails it
	leaseEnd    int
	revoked     bool // and acknowledged
	cached      bool // the gateway's catalog has the REVOKE

	phase     phase
	left      int  // statements
	isLate    bool // the running statement began after the REVOKE
	wroteLate bool
	heard     int // the time that the latest round of witnesses has given
}

// confirm is the gateway's check of the right. A lease that has ended by its own clock is renewed first.
func (s state) confirm() (_ state, allowed bool) {
	if s.now-s.behind >= s.leaseEnd {
		s = s.renew()
	}
	return s, !s.cached
}

// renew is a trip, which also puts the clock right.
func (s state) renew() state {
	s.behind, s.leaseEnd, s.cached = 0, s.now+leaseLength, s.revoked
	return s
}

// next returns the states that can follow, or else what has gone wrong.
func (s state) next(r rules) (all []state, wrong string) {
	with := func(change func(*state)) {
		t := s
		change(&t)
		all = append(all, t)
	}
	if s.now < endOfTime {
		with(func(t *state) { t.now++ })
		with(func(t *state) { t.now, t.behind = t.now+1, t.behind+1 }) // the machine is stopped
	}
	all = append(all, s.renew())
	with(func(t *state) { t.revoked, t.cached = true, true }) // the gateway has acknowledged the notice
	if s.now >= s.leaseEnd {
		with(func(t *state) { t.revoked = true }) // its lease has been waited out
	}
	switch s.phase {
	case idle:
		if t, allowed := s.confirm(); allowed && s.left > 0 {
			t.phase, t.left, t.isLate = checked, s.left-1, s.revoked
			all = append(all, t)
		}
		with(func(t *state) {
			t.phase = attested
			if r.commitAsksAfter {
				t.heard = t.now
			}
		})
	case checked:
		if s.isLate && !r.asksForReads {
			return nil, "a row is shown under a revoked right"
		} else if s.isLate && !r.asksForErrors {
			return nil, "an error shows a row under a revoked right"
		}
		with(func(t *state) { t.phase, t.wroteLate = idle, t.wroteLate || t.isLate }) // it has shown nothing stored
		with(func(t *state) {
			t.phase = asked
			if r.roundIsItsOwn {
				t.heard = t.now
			}
		})
	case asked:
		t, allowed := s, true
		t.behind = min(t.behind, t.now-t.heard)
		if r.checksAgain {
			t, allowed = t.confirm()
		}
		if allowed && s.isLate {
			return nil, "a row is shown under a revoked right"
		} else if allowed {
			t.phase = idle
			all = append(all, t)
		}
	case attested:
		// The commit takes its window from the lease, and its timestamp is above both clocks.
		t, allowed := s.confirm()
		if allowed && max(t.now-t.behind, t.heard) < t.leaseEnd && s.wroteLate {
			return nil, "a write commits under a revoked right"
		}
	}
	return all, ""
}

func check(name string, r rules) {
	first := state{leaseEnd: leaseLength, left: statements}
	seen := map[state]bool{first: true}
	for queue := []state{first}; len(queue) > 0; queue = queue[1:] {
		following, wrong := queue[0].next(r)
		if wrong != "" {
			fmt.Printf("%-46s %s\n", name, wrong)
			return
		}
		for _, t := range following {
			if !seen[t] {
				seen[t] = true
				queue = append(queue, t)
			}
		}
	}
	fmt.Printf("%-46s holds in all %d states\n", name, len(seen))
}

func main() {
	check("the design", rules{true, true, true, true, true})
	check("one round for the whole transaction", rules{})
	check("reads leave the witnesses to the commit", rules{false, true, true, true, true})
	check("errors leave them to the commit", rules{true, false, true, true, true})
	check("the rights are not checked after the round", rules{true, true, false, true, true})
	check("a statement uses an earlier one's round", rules{true, true, true, false, true})
	check("the commit uses the last round that was made", rules{true, true, true, true, false})
}
