package clock

import (
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
)

// A regionalWorld is a cluster as the rule of abroad.go sees it. Each node has its own machine. Node 0 asks, and sets of
// nodes are bits. Which other region a node is in makes no difference to the rule.
type regionalWorld struct {
	smallWorld
	far uint // the nodes of other regions
}

func (w regionalWorld) panel(heard uint) *panel {
	p := w.smallWorld.panel(heard)
	p.guarded = true
	for n, seats := range w.seatsOf {
		isFar, isHeard := w.far&(1<<n) != 0, (heard|1)&(1<<n) != 0
		if isFar {
			p.abroad.members = append(p.abroad.members, base.NodeID(n))
			p.hearsFarMachine = p.hearsFarMachine || isHeard && seats > 0
		} else if isHeard {
			p.homeServers = append(p.homeServers, slices.Repeat([]base.Process{{Node: base.NodeID(n)}}, seats)...)
		}
	}
	return p
}

// outcome says whether a round ends with some answers, while some nodes have open loans to another region, and whether
// it then has a far witness.
func (w regionalWorld) outcome(p *panel, answering, lending uint) (ends, hasFarWitness bool) {
	const latest = base.Timestamp(10)
	var room [6]testimony
	answers := w.answers(answering|1, room[:0])
	for i := range answers {
		answers[i].knowsRegions = true
		answers[i].latest = latest
		if lending&(1<<answers[i].from) != 0 {
			answers[i].lentAbroad = latest + 1
		}
	}
	n, ends := p.choose(answers[0], answers[1:])
	return ends, slices.ContainsFunc(answers[1:1+n], func(t testimony) bool { return w.far&(1<<t.from) != 0 })
}

// check goes through all that can answer a node which hears some others, and all that a far node can have its time from.
func (w regionalWorld) check(heard uint) error {
	p := w.panel(heard)
	if ends, _ := w.outcome(p, heard, 0); !ends {
		return fmt.Errorf("all of %b answer, and no loan is open, yet they are not enough", heard)
	}
	for lending := uint(1); lending < 1<<len(w.seatsOf); lending++ {
		if seats, _ := w.of(lending); seats < majority {
			continue
		}
		for answering := heard; answering != 0; answering = (answering - 1) & heard {
			if ends, hasFarWitness := w.outcome(p, answering, lending); ends && !hasFarWitness {
				return fmt.Errorf("it relies on %b, while a far node has time from %b", answering, lending)
			}
		}
	}
	return nil
}

// This is the model of the rule. Whoever has time finds witnesses once the loans have run out, and no round ends without a
// far witness while a node of another region has time.
func TestARegionDoesWithoutAFarWitnessOnlyIfNoOtherHasTime(t *testing.T) {
	cases := 0
	for _, small := range smallWorlds() {
		nodes := len(small.machineOf)
		if small.machineOf[nodes-1] != nodes-1 {
			continue // some share a machine
		}
		for near := 1; near < nodes; near++ {
			w := regionalWorld{small, 1<<nodes - 1<<near}
			for heard := uint(0); heard < 1<<nodes; heard += 2 {
				if seats, _ := w.of(heard | 1); seats < majority {
					continue
				}
				cases++
				if err := w.check(heard); err != nil {
					t.Fatalf("%+v: %v", w, err)
				}
			}
		}
	}
	t.Logf("%d cases", cases)
}

// A new process knows nothing of what its predecessor has lent.
func TestOnlyTheProcessThatSpeaksForASeatVouchesForItsLoans(t *testing.T) {
	p := panel{homeServers: slices.Repeat([]base.Process{{Node: 2, Incarnation: 1}}, majority)}
	own := testimony{timeAnswer: timeAnswer{latest: 1}, from: 1}
	for run, want := range map[uint32]bool{1: true, 2: false} {
		answer := testimony{timeAnswer: timeAnswer{knowsRegions: true}, from: 2, process: run}
		if got := p.othersHaveNoTime(own, []testimony{answer}); got != want {
			t.Errorf("run %d vouches: %t", run, got)
		}
	}
}

func TestAFarewellEndsOnlyItsOwnLoanAbroad(t *testing.T) {
	l := loansAbroad{byProcess: map[base.Process]loanAbroad{}}
	for node := range base.NodeID(3) {
		l.note(base.Process{Node: node}, base.Timestamp(node))
	}
	l.end(base.Process{Node: 2})
	l.end(base.Process{Node: 1})
	if want := base.Timestamp(0).Add(outlastExpiry); l.until != want {
		t.Errorf("the loans end at %v, and not at %v", l.until, want)
	}
}
