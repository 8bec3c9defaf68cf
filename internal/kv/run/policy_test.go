package run

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

var (
	conflict   = Failure{Err: kv.ErrConflict}
	misguess   = Failure{Err: kv.ErrWrongAssumption}
	decline    = Failure{Err: errors.New("a check has failed")}
	outdated   = Failure{Err: &kv.LostSpeculation{Corrections: []kv.Pair{{Key: "a"}}}}
	contended  = Failure{Err: &kv.LostSpeculation{Contended: []base.Key{"a"}}}
	overdue    = Failure{Err: errors.New("too slow"), Cause: Overdue}
	writes     = Failure{Err: kv.ErrWrongAssumption, Cause: WritesAfterAll}
	migration  = Failure{Err: kv.ErrConflict, Cause: Migration}
	gates      = Failure{Err: kv.ErrConflict, Cause: Gates}
	longQueue  = Failure{Err: kv.ErrLongQueue}
	tooLarge   = Failure{Err: kv.ErrTooLarge}
	slowLoss   = Failure{Err: kv.ErrConflict, Cost: kv.MaxQueueing / 2}
	keyedGuess = Failure{Err: kv.ErrWrongAssumption, Keyed: true}
)

// play gives each run the next failure, and tells what the policy has chosen. The executor sends everything back.
func play(first Mode, heat Heat, failures []Failure) string {
	p := Policy{Mode: first}
	var story []string
	left := kv.MaxQueueing
	for i := 0; ; i++ {
		if p.ShouldShip(heat) {
			p.Shipped = true
			story = append(story, Member.String())
		}
		story = append(story, p.Mode.String())
		if i == len(failures) {
			return strings.Join(story, ", ")
		}
		f := failures[i]
		f.Provisional, f.Speculated = p.Mode != Locking, p.Mode.MaySpeculate()
		left -= f.Cost
		f.Left = left
		d := p.Next(f)
		switch {
		case !d.Again:
			return strings.Join(append(story, "end"), ", ")
		case f.Cause == Gates:
			p.Restart(first)
		case d.Corrections != nil:
			story = append(story, "correct")
		case d.MaxPause > 0:
			story = append(story, fmt.Sprint("pause ", d.MaxPause))
		}
	}
}

func TestWhatFollowsEachFailure(t *testing.T) {
	type failures = []Failure
	cold, warm, hot := Heat{}, Heat{Recent: true}, Heat{Recent: true, Most: true}
	for _, c := range []struct {
		name     string
		first    Mode
		heat     Heat
		failures failures
		want     string
	}{
		{"outdated rows", Speculative, cold, failures{outdated}, "speculative, correct, speculative"},
		{"a contended row", Speculative, cold, failures{contended}, "speculative, member, assuming"},
		{"one shipment", Speculative, hot, failures{contended}, "member, speculative, assuming"},
		{"a warm statement", Speculative, warm, nil, "speculative"},
		{"a warm statement that cannot speculate", Assuming, warm, nil, "member, assuming"},
		{"a slow run", Speculative, cold, failures{overdue}, "speculative, assuming"},
		{"a slow run of a warm statement", Speculative, warm, failures{overdue}, "speculative, member, assuming"},
		{"a slow read", SpeculativeRead, cold, failures{overdue}, "speculative read, locking"},
		{"a hidden write", SpeculativeRead, cold, failures{writes}, "speculative read, speculative"},
		{"a wrong assumption", Speculative, cold, failures{misguess}, "speculative, locking"},
		{"that of a warm statement", Speculative, warm, failures{misguess}, "speculative, member, locking"},
		{"that of a likely repeat", Speculative, warm, failures{keyedGuess}, "speculative, locking"},
		{"a decline", Assuming, cold, failures{decline, decline}, "assuming, locking, end"},
		{"conflicts", Speculative, cold, failures{conflict, conflict, conflict},
			"speculative, assuming, locking, pause 15ms, locking"},
		{"a lost speculation is no try", Speculative, cold, failures{outdated, conflict},
			"speculative, correct, speculative, assuming"},
		{"a long queue", Locking, cold, failures{longQueue}, "locking, member, locking"},
		{"a migration", Speculative, cold, failures{migration, conflict}, "speculative, speculative, assuming"},
		{"gates", Speculative, hot, failures{gates}, "member, speculative, member, speculative"},
		{"a limit", Speculative, cold, failures{tooLarge, tooLarge}, "speculative, locking, end"},
		{"a limit with current rows", Assuming, cold, failures{tooLarge}, "assuming, end"},
		{"an unknown outcome", Speculative, cold, failures{{Err: kv.ErrAmbiguous}}, "speculative, end"},
		{"a cancellation", Speculative, cold, failures{{Err: context.Canceled}}, "speculative, end"},
		{"no time left", Locking, cold, failures{slowLoss, slowLoss}, "locking, locking, end"},
	} {
		if got := play(c.first, c.heat, c.failures); got != c.want {
			t.Errorf("%s: got %s; want %s", c.name, got, c.want)
		}
	}
}

func TestConflictsEndAfterMaxTries(t *testing.T) {
	story := play(Locking, Heat{}, slices.Repeat([]Failure{conflict}, 2*MaxTries))
	if runs := strings.Count(story, "locking"); runs != MaxTries || !strings.HasSuffix(story, "end") {
		t.Errorf("%d runs: %s", runs, story)
	}
}

func TestOnlyARunWithLocksMakesTheNextImpatient(t *testing.T) {
	p := Policy{Mode: Assuming}
	for _, want := range []bool{false, true} {
		d := p.Next(Failure{Err: kv.ErrWrongAssumption, Cause: NeedsRows})
		if !d.Again || p.Impatient != want {
			t.Errorf("got %+v and %+v; want Impatient to be %v", d, p, want)
		}
	}
}
