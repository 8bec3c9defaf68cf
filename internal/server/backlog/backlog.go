// Package backlog lets a change feed or an archive that is far behind catch up in time linear in its backlog.
//
// Versions are stored by key, and those readers want them by time. So each page that they ask for costs a pass over
// the whole backlog. When many pages are left, this package sorts the backlog on the node's disk instead:
//
//	keys:  | piece | piece | piece | ...     each small enough that one page has all its changes (sort.go)
//	           |       |       |
//	file:   run     run     run              in commit order, and in blocks whose times are known (spool.go)
//	           \       |       /
//	         a page of some seconds          from the few blocks of each run that have those seconds
//
// That is done in the background, and until it is done the reader is answered as usual. So nothing rests on it: a spool
// that fails, or finds no room, only leaves the reader slow.
package backlog

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
)

const (
	// leastPages is the backlog from which sorting pays. It costs two or three passes.
	leastPages = 8
	// maxSpools bounds the readers that one node sorts for. One spool is filled at a time.
	maxSpools = 4
	// idleFor is how long a spool outlives its reader's last question, which may have taken four minutes.
	idleFor = 10 * time.Minute
	// retryAfter is the pause after a spool has failed.
	retryAfter = time.Minute
)

// Config is what a Cluster needs.
type Config struct {
	DB      kv.DB
	Cluster kv.Cluster
	Folder  string       // for files that have no name, and so go when the process does
	Room    func() int64 // how many more bytes of the disk may be taken now; below zero, spools are given up
	Go      func(func()) // starts a task that the node waits for
	Log     *slog.Logger
}

// Cluster is a kv.Cluster whose Changes sorts long backlogs. It is safe for concurrent use.
type Cluster struct {
	kv.Cluster
	cfg Config

	mu        sync.Mutex
	life      context.Context // nil until Start
	spools    []*spool
	notBefore time.Time
}

// New returns a Cluster that sorts nothing until it is started.
func New(cfg Config) *Cluster { return &Cluster{Cluster: cfg.Cluster, cfg: cfg} }

// Start lets the Cluster sort backlogs until life ends.
func (c *Cluster) Start(life context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.life = life
}

// Changes implements kv.Cluster.
func (c *Cluster) Changes(ctx context.Context, query kv.ChangeQuery) (kv.ChangePage, error) {
	if query.Mode == kv.NewestChange || query.Through <= query.After {
		return c.Cluster.Changes(ctx, query)
	}
	s, ready := c.find(query)
	if ready {
		page, err := s.page(query)
		if err == nil {
			return c.complete(ctx, s, query, page)
		}
		s.stop(err)
	}
	page, err := c.Cluster.Changes(ctx, query)
	if err == nil && s != nil {
		c.noteReached(s, query, page)
	} else if err == nil {
		c.considerSorting(ctx, query, page)
	}
	return page, err
}

// find returns the spool that has, or is to have, the beginning of a query's answer.
func (c *Cluster) find(query kv.ChangeQuery) (found *spool, ready bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.spools {
		inside, _ := divide(query.Spans, s.spans)
		sharesTables := len(inside) > 0 && inside[len(inside)-1].End > kv.FirstTableKey // all readers have the catalog
		if s.mode != query.Mode || !sharesTables || query.After < s.after {
			continue
		}
		isItsReader := query.After <= s.reached
		switch {
		case query.After >= s.through && isItsReader:
			s.stop(nil)
		case query.After < s.through && (s.ready || isItsReader) && !ready:
			s.usedAt = time.Now()
			if !s.ready { // the reader's hold moves on, and then the history before it goes
				s.after = query.After
			}
			found, ready = s, s.ready
		}
	}
	return found, ready
}

func (c *Cluster) noteReached(s *spool, query kv.ChangeQuery, page kv.ChangePage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if query.After <= s.reached {
		s.reached = max(s.reached, page.Through)
	}
}

// complete adds the changes of the spans that a spool lacks, such as those of a table that has since been published.
func (c *Cluster) complete(
	ctx context.Context, s *spool, query kv.ChangeQuery, page kv.ChangePage,
) (kv.ChangePage, error) {
	_, query.Spans = divide(query.Spans, s.spans)
	if query.Spans != nil {
		query.Through = page.Through
		rest, err := c.Changes(ctx, query)
		if err != nil {
			return kv.ChangePage{}, err
		}
		page.Through = rest.Through
		page.Changes = slices.DeleteFunc(page.Changes, func(c kv.Change) bool { return c.Version.Time > rest.Through })
		page.Changes = append(page.Changes, rest.Changes...)
	}
	slices.SortFunc(page.Changes, kv.CommitOrder)
	c.noteReached(s, query, page)
	return page, nil
}

// considerSorting begins a spool if many more pages like this one are to be expected.
func (c *Cluster) considerSorting(ctx context.Context, query kv.ChangeQuery, page kv.ChangePage) {
	bytes := 0
	for i := range page.Changes {
		bytes += page.Changes[i].Size()
	}
	if bytes == 0 || bytes < query.MaxBytes/4 {
		return
	}
	now, err := kv.Now(ctx, c.cfg.DB)
	if err != nil {
		return
	}
	density := float64(page.Density(query.After))
	room := c.cfg.Room()
	// Half of the room is left for a backlog that gets denser.
	seconds := min(now.Add(-kv.ClosedAfter).Sub(page.Through).Seconds(), float64(room/2)/density)
	if seconds < kv.FarBehind.Seconds() || seconds*density < leastPages*float64(query.MaxBytes) {
		return
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	isFilling := func(s *spool) bool { return !s.ready }
	if c.life == nil || c.life.Err() != nil || time.Now().Before(c.notBefore) ||
		len(c.spools) == maxSpools || slices.ContainsFunc(c.spools, isFilling) {
		return
	}
	s := &spool{
		spans: slices.Clone(query.Spans), mode: query.Mode, pageBytes: min(query.MaxBytes, maxRunBytes), room: room,
		after: page.Through, reached: page.Through, usedAt: time.Now(),
		through: kv.FloorTick(page.Through.Add(time.Duration(seconds * float64(time.Second)))),
	}
	query.Through = s.through
	pieces := cut(query, page, s.pageBytes)
	var life context.Context
	life, s.stop = context.WithCancelCause(c.life)
	c.spools = append(c.spools, s)
	c.cfg.Go(func() { c.watch(life, s) })
	c.cfg.Go(func() { c.run(life, s, pieces) })
}

// run fills a spool, and keeps it until it is stopped.
func (c *Cluster) run(life context.Context, s *spool, pieces []piece) {
	c.cfg.Log.Info("a change feed or an archive is far behind, so its backlog is being sorted on the disk")
	err := s.open(c.cfg.Folder)
	if err == nil {
		defer s.file.Close()
		err = c.fill(life, s, pieces)
	}
	if err != nil {
		s.stop(err)
	}
	<-life.Done()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.spools = slices.DeleteFunc(c.spools, func(other *spool) bool { return other == s })
	if why := context.Cause(life); why != context.Canceled && c.life.Err() == nil {
		c.notBefore = time.Now().Add(retryAfter)
		c.cfg.Log.Warn("a backlog of changes cannot be sorted for now, so its reader is slow", "why", why)
	}
}

// watch stops a spool that nobody reads, or whose room is needed.
func (c *Cluster) watch(life context.Context, s *spool) {
	for sleep.For(life, time.Second) == nil {
		c.mu.Lock()
		idle := time.Since(s.usedAt) > idleFor
		c.mu.Unlock()
		if idle {
			s.stop(nil)
		} else if c.cfg.Room() < 0 {
			s.stop(errNoRoom)
		}
	}
}

// divide returns the parts of some spans that are inside others, and the parts that are not. All lists are in order.
func divide(spans, others []base.Span) (inside, outside []base.Span) {
	for _, span := range spans {
		for _, part := range span.Clip(others) {
			if span.Start < part.Start {
				outside = append(outside, base.Span{Start: span.Start, End: part.Start})
			}
			inside = append(inside, part)
			span.Start = part.End
		}
		if !span.Empty() {
			outside = append(outside, span)
		}
	}
	return inside, outside
}
