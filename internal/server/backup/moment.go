package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/walltime"
	"regionfast/internal/sql/catalog"
)

// This file finds a moment in the archive, and reads the changes that lead from a backup up to it.

// Moment is a time to restore. The zero Moment is the last that the place has.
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

// startingPoints returns the backups that know their timestamp and have all their files and parents, in order, and the
// segments from the first on.
func (a *Archive) startingPoints(ctx context.Context) (manifests []*Manifest, _ []segmentName, _ error) {
	if err := a.checkUnmixed(ctx); err != nil {
		return nil, nil, err
	}
	numbers, err := a.Numbers(ctx)
	if err != nil {
		return nil, nil, err
	}
	whole := map[int]string{} // the checksums of the backups that have all their parents
	for _, number := range numbers {
		m, err := a.Manifest(ctx, number)
		if outOfReach(err) {
			return nil, nil, err
		} else if err != nil || m.ParentSum != whole[m.Parent] {
			continue // an earlier backup may stand in for it
		}
		if err := a.checkPresent(ctx, m); errors.Is(err, errMissing) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		whole[number] = m.sum
		if m.At != 0 {
			manifests = append(manifests, m)
		}
	}
	if len(manifests) == 0 {
		return nil, nil, nil
	}
	slices.SortFunc(manifests, func(a, b *Manifest) int { return cmp.Compare(a.At, b.At) })
	names, err := a.segments(ctx, manifests[0].At)
	return manifests, names, err
}

// Periods returns the times that can be restored.
func (a *Archive) Periods(ctx context.Context) ([]Period, error) {
	manifests, names, err := a.startingPoints(ctx)
	if err != nil {
		return nil, err
	}
	return a.periodsOf(ctx, manifests, names)
}

// periodsOf reads only the last segment of each period, which earlier versions could leave cut short.
func (a *Archive) periodsOf(ctx context.Context, manifests []*Manifest, names []segmentName) ([]Period, error) {
	var periods []Period
	var covered base.Timestamp
	for _, m := range manifests {
		if m.At <= covered {
			continue
		}
		for run := unbroken(names, m.At); len(run) > 0; {
			last := run[len(run)-1]
			run = run[:len(run)-1]
			_, err := a.getSegment(ctx, last, m.Cluster)
			if errors.Is(err, errCold) {
				break // and so are the earlier ones
			} else if errors.Is(err, errLaterFormat) {
				run = a.beforeLaterFormat(ctx, run)
				continue
			} else if unusable(err) {
				continue
			} else if err != nil {
				return nil, err
			}
			covered = last.through
			periods = append(periods, Period{m.Taken, last.end()})
			break
		}
	}
	return periods, nil
}

// beforeLaterFormat cuts off the end of some segments that this binary cannot read for its format. It reads few of them,
// since an archive's format never falls.
func (a *Archive) beforeLaterFormat(ctx context.Context, names []segmentName) []segmentName {
	return names[:sort.Search(len(names), func(i int) bool {
		_, err := a.getAnySegment(ctx, names[i])
		return errors.Is(err, errLaterFormat)
	})]
}

// ChainTo returns the last backup before a moment, with the segments that lead from it to that moment.
func (a *Archive) ChainTo(ctx context.Context, moment Moment) (*Chain, error) {
	manifests, names, err := a.startingPoints(ctx)
	if err != nil {
		return nil, err
	}
	var at base.Timestamp
	var wall time.Time
	if len(names) > 0 {
		if at, wall, err = a.locate(ctx, names, manifests[0].Cluster, moment); err != nil {
			return nil, err
		}
	}
	var skipped []int
	if moment == (Moment{}) && len(names) > 0 {
		if skipped, err = a.checkNoneLater(ctx, manifests, at); err != nil {
			return nil, err
		}
	}
	if last := len(manifests) - 1; moment == (Moment{}) && len(names) > 0 && manifests[last].At > at {
		c, err := a.Chain(ctx, manifests[last].Number) // the archive has stopped, and the backups have gone on
		if err == nil {
			c.Moment = manifests[last].Taken
			c.Skipped = skipped
		}
		return c, err
	}
	for _, m := range slices.Backward(manifests) {
		if m.At > at || !leadsTo(names, m.At, at) {
			continue
		}
		c, err := a.Chain(ctx, m.Number)
		if err == nil {
			c.segments = between(names, m.At, at)
			c.until = at
			c.Moment = wall
			c.Skipped = skipped
		}
		return c, err
	}
	periods, err := a.periodsOf(ctx, manifests, names)
	if err != nil {
		return nil, err
	} else if periods == nil {
		return nil, errors.New("that place has no archive that follows on from a whole backup; " +
			"'regionfast archive' writes one")
	}
	var texts []string
	for _, p := range periods {
		texts = append(texts, p.String())
	}
	return nil, fmt.Errorf("the archive does not have that moment; it has %s", strings.Join(texts, ", and "))
}

// ArchivedUntil returns the end of the archive if that is later than the chain's backup, and otherwise the zero time.
func (c *Chain) ArchivedUntil(ctx context.Context) (time.Time, error) {
	names, err := c.archive.segments(ctx, c.Manifests[0].At)
	if len(names) == 0 {
		return time.Time{}, err
	}
	return slices.MaxFunc(names, func(a, b segmentName) int { return cmp.Compare(a.through, b.through) }).end(), nil
}

// checkNoneLater fails if a damaged backup may be later than both the whole ones and the end of the archive.
// It returns the later backups that have no manifest. Those are no reason to fail, as a cluster may well be lost in the
// middle of a backup. But one may also have finished, and have lost its manifest since, so the operator must be told.
func (a *Archive) checkNoneLater(
	ctx context.Context, whole []*Manifest, end base.Timestamp,
) (unfinished []int, _ error) {
	last := whole[len(whole)-1]
	numbers, err := a.Numbers(ctx)
	for _, number := range numbers {
		if number <= last.Number {
			continue
		}
		m, err := a.Manifest(ctx, number)
		if errors.Is(err, ErrUnfinished) {
			unfinished = append(unfinished, number)
			continue
		}
		if err == nil && m.At <= max(end, last.At) {
			continue
		}
		if err == nil {
			err = a.CheckPresent(ctx, number) // which passes if it has only just finished
		}
		if err != nil {
			return nil, fmt.Errorf("backup %d may be the latest moment, and cannot be restored (%w); give --at %s "+
				"for the end of the archive, or --backup %d", number, err, formatLSN(end), last.Number)
		}
	}
	return unfinished, err
}

// leadsTo reports whether segments follow on from one timestamp up to another without a gap.
func leadsTo(names []segmentName, from, to base.Timestamp) bool {
	run := unbroken(names, from)
	return len(run) > 0 && run[len(run)-1].through >= to
}

// between returns the segments that have some of the time after one timestamp, and up to another.
func between(names []segmentName, after, through base.Timestamp) []segmentName {
	outside := func(n segmentName) bool { return n.through <= after || n.after >= through }
	return slices.DeleteFunc(slices.Clone(names), outside)
}

// locate returns a moment on both clocks, or zeros if no segment has it.
func (a *Archive) locate(
	ctx context.Context, names []segmentName, cluster string, moment Moment,
) (at base.Timestamp, _ time.Time, err error) {
	at = moment.LSN
	var timeline walltime.Timeline
	if moment == (Moment{}) {
		for _, n := range names {
			at = max(at, n.through)
		}
	} else if at == 0 {
		if timeline, err = a.roughTimeline(ctx, names, cluster); err != nil {
			return 0, time.Time{}, err
		}
		if at, err = timestampOf(timeline, moment.Wall); err != nil {
			return 0, time.Time{}, err
		}
	}
	// The segments around it have the marks that make it exact.
	margin := time.Duration(0)
	if timeline != nil {
		margin = 2 * roughness
	}
	near := between(names, at.Add(-margin)-1, at.Add(margin))
	var problem error
	read := 0
	for _, name := range near {
		s, err := a.getSegment(ctx, name, cluster)
		if unusable(err) || errors.Is(err, errLaterFormat) {
			problem = err
			continue
		} else if err != nil {
			return 0, time.Time{}, err
		}
		timeline = timeline.With(s.timeline)
		read++
	}
	if read == 0 {
		return 0, time.Time{}, problem
	}
	if margin > 0 {
		at, err = timestampOf(timeline, moment.Wall)
	}
	return at, timeline.Wall(at), err
}

func timestampOf(timeline walltime.Timeline, wall time.Time) (base.Timestamp, error) {
	found := timeline.Timestamps(wall)
	if len(found) == 0 {
		return 0, errors.New("the archive does not have that time, as the cluster's wall clock was set forward " +
			"past it; give a time from before or after that, or an LSN")
	} else if len(found) > 1 {
		return 0, fmt.Errorf("the archive does not have just one moment for that time, as the cluster's wall clock "+
			"was set back over it; give --at %s for the first, or --at %s for the last",
			formatLSN(found[len(found)-1]), formatLSN(found[0]))
	}
	return found[0], nil
}

// roughness is by how much a rough timeline may be off.
const roughness = 400 * time.Millisecond

// roughTimeline returns the marks of the whole archive, but for those of small drifts. No one segment can tell which
// moment a reading names, since the wall clock may have had it twice. But their names show where the clocks have
// parted, so only those segments need to be read.
func (a *Archive) roughTimeline(ctx context.Context, names []segmentName, cluster string) (walltime.Timeline, error) {
	var timeline walltime.Timeline
	var problem error
	for i, name := range names {
		if timeline != nil && i < len(names)-1 && timeline.Wall(name.through).Sub(name.end()).Abs() <= roughness {
			continue
		}
		s, err := a.getSegment(ctx, name, cluster)
		if errors.Is(err, errLaterFormat) && i > 0 { // and so are all that follow
			if earlier := a.beforeLaterFormat(ctx, names[:i]); len(earlier) > 0 {
				return a.roughTimeline(ctx, earlier, cluster)
			}
		}
		if unusable(err) || errors.Is(err, errCold) { // whoever needs that segment finds out then
			problem = err
			continue
		} else if err != nil {
			return nil, err
		}
		timeline = timeline.With(s.timeline)
	}
	if timeline == nil {
		return nil, problem
	}
	return timeline, nil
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
		c.segmentFormat = max(c.segmentFormat, int(s.format))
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
	if err := c.checkOverlaps(ctx); err != nil {
		return nil, nil, err
	}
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
