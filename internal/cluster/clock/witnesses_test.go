package clock

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"regionfast/internal/base"
)

// A smallWorld is a cluster as the rule of witnesses sees it. Node 0 asks, and sets of nodes or machines are bits.
type smallWorld struct {
	machineOf []int
	seatsOf   []int
}

// smallWorlds returns every way to put up to six nodes on machines, and to give them the seats.
func smallWorlds() (all []smallWorld) {
	var grow func(w smallWorld, machines, seatsLeft int)
	grow = func(w smallWorld, machines, seatsLeft int) {
		if seatsLeft == 0 {
			all = append(all, w)
		}
		for machine := 0; machine <= machines && len(w.machineOf) < 6; machine++ {
			for seats := range seatsLeft + 1 {
				next := smallWorld{append(slices.Clip(w.machineOf), machine), append(slices.Clip(w.seatsOf), seats)}
				grow(next, max(machines, machine+1), seatsLeft-seats)
			}
		}
	}
	grow(smallWorld{}, 0, Seats)
	return all
}

// of returns how many seats some nodes hold, and their machines.
func (w smallWorld) of(nodes uint) (seats int, machines uint) {
	for n, machine := range w.machineOf {
		if nodes&(1<<n) != 0 {
			seats += w.seatsOf[n]
			machines |= 1 << machine
		}
	}
	return seats, machines
}

func (w smallWorld) panel(heard uint) *panel {
	p := &panel{circle: circle{others: len(w.machineOf) - 1}}
	for n, machine := range w.machineOf {
		if heard&(1<<n) == 0 {
			continue
		}
		if len(p.live) < witnessesNeeded {
			p.live = append(p.live, base.NodeID(n))
		}
		if w.seatsOf[n] > 0 {
			p.addHolder(base.NodeID(n), uint64(machine))
		}
	}
	return p
}

func (w smallWorld) answers(nodes uint, room []testimony) []testimony {
	for n, machine := range w.machineOf {
		if nodes&(1<<n) != 0 {
			answer := timeAnswer{machine: uint64(machine), hasTime: true}
			room = append(room, testimony{timeAnswer: answer, from: base.NodeID(n)})
		}
	}
	return room
}

// check goes through all that can answer a node which hears some others.
func (w smallWorld) check(heard uint) error {
	p := w.panel(heard)
	var room [6]testimony
	if _, enough := p.choose(testimony{}, w.answers(heard, room[:0])); !enough {
		return fmt.Errorf("all of %b answer, and are not enough", heard)
	}
	if len(p.machines) < witnessesNeeded {
		return nil // two machines have most seats. While they stand still, time ends for all.
	}
	for answering := heard; answering != 0; answering = (answering - 1) & heard {
		answers := w.answers(answering, room[:0])
		n, enough := p.choose(testimony{}, answers)
		relied := uint(1)
		for _, t := range answers[:n] {
			relied |= 1 << t.from
		}
		if _, machines := w.of(relied); enough && bits.OnesCount(machines) <= witnessesNeeded {
			return fmt.Errorf("it hears %b, and relies on %b, which two stops would set back", heard, relied)
		}
	}
	return nil
}

// This is the model of the rule. Whoever has time can find witnesses, and no two machines are all that it relies on.
func TestWitnessesAreOnThreeMachinesInEverySmallCluster(t *testing.T) {
	cases := 0
	for _, w := range smallWorlds() {
		for heard := uint(0); heard < 1<<len(w.machineOf); heard += 2 {
			if seats, _ := w.of(heard | 1); seats < majority {
				continue
			}
			cases++
			if err := w.check(heard); err != nil {
				t.Fatalf("%+v: %v", w, err)
			}
		}
	}
	t.Logf("%d cases", cases)
}

func TestAWitnessWithoutTimeIsNotOneOfTheTwo(t *testing.T) {
	w := smallWorld{[]int{0, 1, 2, 3, 4}, []int{1, 1, 1, 1, 1}}
	answers := w.answers(0b110, nil)
	answers[0].hasTime = false
	if _, enough := w.panel(0b11110).choose(testimony{}, answers); enough {
		t.Error("it counts")
	}
}

func TestATimeKeeperAsksEveryLiveNodeOfASmallCluster(t *testing.T) {
	w := smallWorld{[]int{0, 1, 2}, []int{5, 0, 0}}
	for _, answering := range []uint{0, 0b010, 0b100} {
		if _, enough := w.panel(0b110).choose(testimony{}, w.answers(answering, nil)); enough {
			t.Errorf("%b are enough", answering)
		}
	}
}
