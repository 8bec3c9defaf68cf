package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Check returns a serial order that explains every result and respects real time, or says what stands in
// the way. A failed transaction is left out of it, so if any read saw its writes there is none.
func Check(txns []*Txn) (*Order, error) {
	var prepared []*Txn
	for _, t := range txns {
		if t.Version.Time != 0 && t.Outcome == Failed {
			return nil, fmt.Errorf("a client was told that this did not commit: %v", t)
		} else if t.Version.Time != 0 {
			prepared = append(prepared, t)
		}
	}
	slices.SortFunc(prepared, func(a, b *Txn) int { return cmp.Or(a.Version.Compare(b.Version), a.Rank-b.Rank) })
	o := &Order{writes: map[base.Key][]write{}}
	for _, t := range prepared {
		if err := o.add(t); err != nil {
			return nil, err
		}
	}
	return o, o.checkRealTime(txns)
}

// milestone says that by a time, some client knew of a place.
type milestone struct {
	at    time.Duration
	place int
	by    *Txn
}

// checkRealTime goes through the transactions as they began. Giving each reader the earliest place that
// suits it leaves the most room for those after it, so if that fails, so would any other choice.
func (o *Order) checkRealTime(txns []*Txn) error {
	places := map[*Txn]int{}
	for i, t := range o.txns {
		places[t] = i + 1
	}
	byStart := slices.SortedStableFunc(slices.Values(txns), func(a, b *Txn) int { return cmp.Compare(a.Start, b.Start) })
	byEnd := slices.SortedStableFunc(slices.Values(txns), func(a, b *Txn) int { return cmp.Compare(a.End, b.End) })
	known := []milestone{{at: -Never}}
	for _, t := range byStart {
		for ; byEnd[0].End < t.Start; byEnd = byEnd[1:] {
			if ended := byEnd[0]; ended.Outcome != Unknown && places[ended] > known[len(known)-1].place {
				known = append(known, milestone{ended.End, places[ended], ended})
			}
		}
		start := t.Start - t.Staleness
		from := known[sort.Search(len(known), func(i int) bool { return known[i].at >= start })-1]
		if t.Version.Time != 0 {
			if places[t] <= from.place {
				return fmt.Errorf("place %d is taken by %v\nwhich began after place %d was known to %v", places[t], t, from.place, from.by)
			}
			continue
		}
		for _, steps := range t.claims() {
			place, err := o.fit(t, steps, from.place)
			if err != nil {
				return err
			} else if t.Staleness == 0 {
				places[t] = max(places[t], place)
			}
		}
		for _, steps := range t.claimsOfPresumptions() {
			if _, err := o.fit(t, steps, 0); err != nil {
				return err
			}
		}
		if errors.Is(t.Err, kv.ErrKeyUsed) {
			if w := o.writes[t.Key]; len(w) == 0 || o.txns[w[0].place-1].Start > t.End {
				return fmt.Errorf("nothing had used the key %q of %v", t.Key, t)
			}
		}
	}
	return nil
}

// fit returns the earliest place from a given one at which some steps have their results, and write nothing
// if they were committed.
func (o *Order) fit(t *Txn, steps []Step, from int) (place int, err error) {
	furthest := -1
	truth := ""
	at := 0
	for place = from; place == from || place <= len(o.txns) && o.txns[place-1].Start <= t.End; place++ {
		v := o.view(place)
		switch i, seen := v.run(steps); {
		case i < 0 && len(v.own) > 0 && t.Outcome == Committed:
			return 0, fmt.Errorf("the cluster never committed the writes of %v", t)
		case i < 0:
			return place, nil
		case i > furthest:
			furthest = i
			truth = seen
			at = place
		}
	}
	return 0, fmt.Errorf("no place from %d to %d explains %v\nat best, at place %d, %q meets %s%s",
		from, place-1, t, at, steps[furthest], truth, o.Near(steps[furthest].Key, at))
}

// claims returns the lists of steps that must each hold at some one place, for a transaction that is not in the
// order. Even if it failed, all the results that its client was given must be of one state, in which its key was
// still unused. So must its first plain reads, whether or not the client was given them.
func (t *Txn) claims() (claims [][]Step) {
	if t.Outcome == Committed {
		return [][]Step{withoutUncheckedPlan(t.Steps)}
	} else if t.Guessed {
		return nil
	}
	reads := slices.IndexFunc(t.Steps, func(s Step) bool { return !s.onlyReads() })
	if reads < 0 {
		reads = len(t.Steps)
	}
	if reads > 0 {
		claims = append(claims, t.Steps[:reads])
	}
	if shown := withoutUncheckedPlan(t.Steps[:len(t.Steps)-t.Withheld]); len(shown) > reads {
		if t.Key != "" {
			shown = append([]Step{{Kind: Get, Key: t.Key}}, shown...)
		}
		claims = append(claims, shown)
	}
	return claims
}

// claimsOfPresumptions is like claims, but for any place, however old. A key may be wrongly presumed to be free. But each
// row that the client is then shown for the first time must be of a state in which that key was free.
func (t *Txn) claimsOfPresumptions() (claims [][]Step) {
	if t.Guessed {
		return nil
	}
	shown := t.Steps[:len(t.Steps)-t.Withheld]
	var presumed []Step
	for i, s := range shown {
		touches := func(earlier Step) bool { return earlier.Key == s.Key || earlier.Kind == Scan || earlier.Kind == Total }
		if s.Kind == Presume {
			presumed = append(presumed, Step{Kind: Get, Key: s.Key})
		} else if presumed != nil && (s.Kind == Get || s.Kind == Lock) && !slices.ContainsFunc(shown[:i], touches) {
			for _, free := range presumed {
				claims = append(claims, []Step{free, s})
			}
		}
	}
	return claims
}

// withoutUncheckedPlan drops the plan of a transaction that may have asked no range, as only ranges know of schema
// barriers.
func withoutUncheckedPlan(steps []Step) []Step {
	if len(steps) > 0 && steps[0].Kind == Plan && (len(steps) == 1 || !steps[1].onlyReads()) {
		return steps[1:]
	}
	return steps
}
