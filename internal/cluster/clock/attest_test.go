package clock

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// attestedBy returns node 1 with a time that stands at latest. It knows where some others run, each on its own machine.
func attestedBy(latest base.Timestamp, others ...base.Process) *Service {
	s := New(Config{Self: base.Process{Node: 1}, Machine: 1, Host: host.Machine{}, Monotonic: func() time.Duration { return 0 }})
	s.reading.Store(&reading{spans: [3]span{{bounds: bounds{low: latest, high: latest}, ceiling: latest, until: expiry}}})
	for _, p := range others {
		s.noteMachine(p, &timeAnswer{machine: uint64(p.Node), hasTime: true, latest: latest})
	}
	return s
}

// Two of four machines have three seats. If they have just woken, a new process has their time, and only the fourth is right.
func TestANewProcessOfFourLetsNoLeaseholdersAttest(t *testing.T) {
	a, b := base.Process{Node: 2}, base.Process{Node: 3}
	for age, want := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		s := attestedBy(firstTimestamp.Add(age), a, b)
		s.m.holders = [Seats]tenure{{node: 1}, {node: 2}, {node: 2}, {node: 3}, {node: 4}}
		s.m.setbacks.firstLatest = firstTimestamp
		if _, enough := s.CanAttest(a, b); enough != want {
			t.Errorf("%v after its first time, they are enough: %t", age, enough)
		}
	}
}

func TestAFarAttesterMustHaveAnsweredInItsPresentRun(t *testing.T) {
	near, far := base.Process{Node: 2}, base.Process{Node: 3, Incarnation: 1}
	s := attestedBy(firstTimestamp, near, far)
	s.rounds.panel.guarded, s.rounds.panel.abroad.members = true, []base.NodeID{far.Node}
	if _, enough := s.CanAttest(near, far); !enough || s.rounds.stranger != 0 {
		t.Error("two that have answered are not enough")
	}
	far.Incarnation++
	if _, enough := s.CanAttest(near, far); enough || s.rounds.stranger != far.Node {
		t.Error("a new run is enough, or is not going to be asked")
	}
}
