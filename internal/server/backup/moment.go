package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file finds a moment in the archive, and reads the changes that lead from a backup up to it.

// Moment is a time to restore. The zero Moment is the last that the archive has.
type Moment struct {
	Wall time.Time
	LSN  base.Timestamp // if it is not zero, Wall is not used
}

// Period is a stretch of time of which any moment can be restored.
type Period struct{ From, To time.Time }

func (p Period) String() string {
	const layout = "2006-01-02 15:04:05.000Z07"
	return p.From.Format(layout) + " to " + p.To.Format(layout)
}

// startingPoints returns the finished backups that know their timestamp, in order, and the segments from the first on.
func (a *Archive) startingPoints(ctx context.Context) (manifests []*Manifest, _ []segmentName, _ error) {
	if err := a.checkUnmixed(ctx); err != nil {
		return nil, nil, err
	}
	numbers, err := a.Numbers(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, number := range numbers {
		// an earlier backup may stand in for a damaged one
		if m, err := a.Manifest(ctx, number); err == nil && m.At != 0 {
			manifests = append(manifests, m)
		}
	}
	if len(manifests) == 0 {
		return nil, nil, nil
	}
	slices.SortFunc(manifests, func(a, b *Manifest) int { return int(a.At - b.At) })
	names, err := a.segments(ctx, manifests[0].At)
	return manifests, names, err
}

// Periods returns the times that can be restored.
func (a *Archive) Periods(ctx context.Context) ([]Period, error) {
	manifests, names, err := a.startingPoints(ctx)
	return periodsOf(manifests, names), err
}

func periodsOf(manifests []*Manifest, names []segmentName) (periods []Period) {
	var covered base.Timestamp
	for _, m := range manifests {
		if run := unbroken(names, m.At); m.At > covered && len(run) > 0 {
			covered = run[len(run)-1].through
			periods = append(periods, Period{m.Taken, run[len(run)-1].end()})
		}
	}
	return periods
}

// ChainTo returns the last backup before a moment, with the segments that lead from it to that moment.
func (a *Archive) ChainTo(ctx context.Context, moment Moment) (*Chain, error) {
	manifests, names, err := a.startingPoints(ctx)
	if err != nil {
		return nil, err
	}
	at, wall, err := a.locate(ctx, names, moment)
	if err != nil {
		return nil, err
	}
	for _, m := range slices.Backward(manifests) {
		run := unbroken(names, m.At)
		if at == 0 || m.At > at || len(run) == 0 || run[len(run)-1].through < at {
			continue
		}
		c, err := a.Chain(ctx, m.Number)
		if err == nil {
			c.segments = slices.DeleteFunc(names, func(n segmentName) bool { return n.through <= m.At || n.after >= at })
			c.until = at
			c.Moment = wall
		}
		return c, err
	}
	var periods []string
	for _, p := range periodsOf(manifests, names) {
		periods = append(periods, p.String())
	}
	if periods == nil {
		return nil, errors.New("that place has no archive that follows on from a backup; " +
			"'regionfast archive' writes one")
	}
	return nil, fmt.Errorf("the archive does not have that moment; it has %s", strings.Join(periods, ", and "))
}

// locate returns a moment on both clocks, or zeros if no segment has it.
func (a *Archive) locate(ctx context.Context, names []segmentName, moment Moment) (base.Timestamp, time.Time, error) {
	if moment == (Moment{}) {
		for _, n := range names {
			moment.LSN = max(moment.LSN, n.through)
		}
	}
	// If the wall clock was set back, a reading may be in several segments. The last counts, as for regionfast.as_of.
	for i, n := range slices.Backward(names) {
		has := n.after < moment.LSN && moment.LSN <= n.through
		if moment.LSN == 0 {
			has = !n.end().Before(moment.Wall) && (i == 0 || names[i-1].end().Before(moment.Wall))
		}
		if !has {
			continue
		}
		s, err := a.getAnySegment(ctx, n)
		if err != nil {
			return 0, time.Time{}, err
		}
		at := moment.LSN
		if at == 0 {
			at = min(s.timeline.Timestamp(moment.Wall), s.through)
		}
		if at < n.after && i > 0 && names[i-1].through < n.after {
			break // the reading is in a gap, across which this segment's timeline may not hold
		}
		return at, s.timeline.Wall(at), nil
	}
	return 0, time.Time{}, nil
}

// eachChange visits the changes from the backup's moment to the chain's, in commit order.
func (c *Chain) eachChange(ctx context.Context, stage string, o Options, visit func(*kv.Change) error) error {
	m := c.Manifests[0]
	names := c.segments
	for position := m.At; position < c.until; {
		for len(names) > 0 && names[0].through <= position {
			names = names[1:]
		}
		o.report(stage, len(c.segments)-len(names), len(c.segments))
		s, err := c.archive.segmentAfter(ctx, names, position, m.Cluster)
		if err != nil {
			return err
		}
		for i := range s.changes {
			if at := s.changes[i].Version.Time; position < at && at <= c.until {
				if err := visit(&s.changes[i]); err != nil {
					return err
				}
			}
		}
		position = s.through
	}
	o.report(stage, len(c.segments), len(c.segments))
	return nil
}

// catalogSpan holds the catalog, with the positions of sequences and the cluster's settings.
var catalogSpan = base.Span{Start: kv.FirstSQLKey, End: kv.FirstTableKey}

// readCatalog returns the catalog as of the chain's moment, and all the rows of catalogSpan. On the way it checks every
// segment.
func (c *Chain) readCatalog(ctx context.Context, o Options) (*catalog.Replayed, pairs, error) {
	rows := netChanges{}
	for row, err := range c.archive.rows(ctx, c.files(catalogSpan), catalogSpan) {
		if err != nil {
			return nil, nil, err
		}
		rows.put(row.key, row.value)
	}
	err := c.eachChange(ctx, "verifying the archive", o, func(change *kv.Change) error {
		if catalogSpan.Contains(change.Key) {
			rows.put(change.Key, change.Row)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	sorted := slices.DeleteFunc(rows.sorted(), func(p pair) bool { return p.value == nil })
	changes := make([]kv.Change, len(sorted))
	for i, row := range sorted {
		changes[i] = kv.Change{Key: row.key, Version: base.Version{Time: 1}, Row: row.value}
	}
	schema, err := catalog.NewReplayed().Apply(changes)
	return schema, sorted, err
}

// netChanges keeps the last row that each key was given. A nil row is a deletion.
type netChanges struct {
	rows   map[base.Key][]byte
	weight int
}

func (n *netChanges) put(key base.Key, row []byte) {
	if n.rows == nil {
		n.rows = map[base.Key][]byte{}
	}
	if old, ok := n.rows[key]; ok {
		n.weight -= pair{key, old}.weight()
	}
	n.rows[key] = slices.Clone(row) // or it would keep its whole segment in memory
	n.weight += pair{key, row}.weight()
}

func (n *netChanges) sorted() pairs {
	rows := make(pairs, 0, len(n.rows))
	for key, row := range n.rows {
		rows = append(rows, pair{key, row})
	}
	slices.SortFunc(rows, func(a, b pair) int { return strings.Compare(string(a.key), string(b.key)) })
	return rows
}
