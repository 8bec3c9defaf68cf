package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// This file tells an operator what the nodes rebuild after an upgrade, a restore or an unsafe recovery.

// Rebuild is one piece of that work. Other releases read it as JSON.
type Rebuild struct {
	Table    ID           `json:"table"`
	Index    ID           `json:"index"` // that gets new entries, or zero
	What     string       `json:"what"`  // such as: index "x" of table "t" in database "d"
	State    RebuildState `json:"state"`
	RowsDone int64        `json:"rows_done"` // while a node is at it
	Rows     int64        `json:"rows"`      // an estimate of them all, or zero
}

// RebuildState says how far a Rebuild has come.
type RebuildState string

// The states.
const (
	RebuildDue         RebuildState = "due"
	RebuildUnderWay    RebuildState = "under way"
	RebuildDone        RebuildState = "done, and waits for the others"
	RebuildHoldsUp     RebuildState = "due, and writes wait for it"
	RebuildImpossible  RebuildState = "failed: mend the rows that REINDEX names"
	RebuildRowsAtFault RebuildState = "failed: mend the rows that the log names, and wait ten minutes"
)

// Rebuilds returns the work that is left. That of a switch to the latest rules counts only withSwitch.
func (s *Snapshot) Rebuilds(withSwitch bool) (list []Rebuild) {
	withSwitch = withSwitch && s.Rules() == exprversion.Former
	for _, t := range All[*Table](s) {
		if t.Kind != Stored || IsSystem(t) {
			continue
		}
		add := func(index ID, state RebuildState, what string, names ...any) {
			database := Get[*Database](s, Get[*Schema](s, t.Parent).Parent)
			what = fmt.Sprintf(what+" of table %q in database %q", append(names, t.Name, database.Name)...)
			list = append(list, Rebuild{Table: t.ID, Index: index, What: what, State: state})
		}
		for _, x := range t.Indexes {
			if state := s.rebuildOf(t, x, withSwitch); state != "" {
				add(x.ID, state, "index %q", x.Name)
			}
		}
		marked := t
		if withSwitch {
			marked = t.Clone()
			s.doubtResults(marked, s.differsByRules())
		}
		for _, c := range marked.Columns {
			if c.Outdated {
				add(0, RebuildDue, "the values of column %q", c.Name)
			}
		}
		if marked.HasDoubts() {
			add(0, RebuildDue, "a check of the rows")
		}
	}
	return list
}

func (s *Snapshot) rebuildOf(t *Table, x *Index, withSwitch bool) RebuildState {
	rebuilt := t.LatestCopyOf(x)
	switch {
	case x.Replaces != 0:
		return ""
	case x.Unmendable:
		return RebuildImpossible
	case x.Stale && (x.Unique || x.Deferrable):
		return RebuildHoldsUp
	case rebuilt != nil && rebuilt.Filled:
		return RebuildDone
	case x.Stale, s.RulesOf(x) != s.Rules(), withSwitch && s.NeedsCopy(t, x):
		return RebuildDue
	}
	return ""
}

// Definitions is the stored catalog without its roles. A node gives it to the next release's binary, since only that
// knows what has changed. Other releases read it as JSON.
type Definitions struct {
	Counters json.RawMessage `json:",omitempty"`
	Objects  []json.RawMessage
}

// ReadDefinitions reads the present ones.
func ReadDefinitions(ctx context.Context, db kv.DB) (d Definitions, _ error) {
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	version, objects, err := read(ctx, txn, true)
	if err != nil || version.Row == nil {
		return d, err
	}
	d.Counters = row.Find(version.Row, 0).Bytes
	for _, pair := range objects {
		var o struct{ Role json.RawMessage }
		if err := decode(pair.Row, &o); err != nil {
			return d, err
		} else if o.Role == nil {
			d.Objects = append(d.Objects, row.Find(pair.Row, 0).Bytes)
		}
	}
	return d, nil
}

// Foresee returns what this binary will rebuild in a cluster of the previous release, once the upgrade is finalized.
func (d Definitions) Foresee() ([]Rebuild, error) {
	if d.Counters == nil {
		return nil, nil
	}
	asPair := func(text json.RawMessage) kv.Pair { return kv.Pair{Row: encode(text), Written: base.Timestamp(1)} }
	var pairs []kv.Pair
	for _, text := range d.Objects {
		pairs = append(pairs, asPair(text))
	}
	s, err := build(initial(), asPair(d.Counters), pairs)
	if err != nil {
		return nil, err
	}
	// A node would rebuild these as soon as it started, by other rules than its peers have.
	left := slices.DeleteFunc(s.Rebuilds(false), func(r Rebuild) bool {
		return r.Index == 0 && !Get[*Table](s, r.Table).HasOutdatedColumns()
	})
	if len(left) > 0 {
		return nil, fmt.Errorf("there is work left from an earlier upgrade or recovery, such as %s; "+
			"wait until 'regionfast status' shows none", left[0].What)
	}
	return s.Rebuilds(true), nil
}
