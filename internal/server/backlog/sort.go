package backlog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
)

const (
	// maxRunBytes is the page of a piece, which is in memory beside the reader's own.
	maxRunBytes = 16 << 20
	// maxCuts is the most pieces that one is cut into. If keys rise with time, all but the last are asked in vain.
	maxCuts = 256
)

// piece is some keys, whose changes up to a timestamp are in the spool.
type piece struct {
	spans []base.Span
	after base.Timestamp
}

// fill writes a spool's changes. If they do not fit, it begins again with less time.
func (c *Cluster) fill(ctx context.Context, s *spool, pieces []piece) error {
	err := c.fillOnce(ctx, s, slices.Clone(pieces))
	for errors.Is(err, errNoRoom) {
		c.mu.Lock()
		s.through = kv.FloorTick(s.after + (s.through-s.after)/4)
		isEmpty := s.through <= s.after
		c.mu.Unlock()
		if isEmpty {
			return err
		}
		if err = s.clear(); err == nil {
			err = c.fillOnce(ctx, s, slices.Clone(pieces))
		}
	}
	if err != nil {
		return err
	}
	slices.SortFunc(s.blocks, func(a, b block) int { return cmp.Compare(a.first, b.first) })
	c.mu.Lock()
	defer c.mu.Unlock()
	s.ready = true
	return nil
}

func (c *Cluster) fillOnce(ctx context.Context, s *spool, pieces []piece) error {
	for len(pieces) > 0 {
		p := pieces[len(pieces)-1]
		c.mu.Lock()
		query := kv.ChangeQuery{Spans: p.spans, After: max(p.after, s.after), Through: s.through, Mode: s.mode}
		c.mu.Unlock()
		query.MaxBytes = s.pageBytes
		page, err := c.Cluster.Changes(ctx, query)
		if kv.Passing(err) && sleep.For(ctx, time.Second) == nil {
			continue
		} else if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := s.write(page.Changes); err != nil {
			return err
		}
		pieces = append(pieces[:len(pieces)-1], cut(query, page, s.pageBytes)...)
	}
	return nil
}

// cut returns what is left of a query after its first page, in pieces that should each fill half of so many bytes. The
// page's own keys show where the changes are.
func cut(query kv.ChangeQuery, page kv.ChangePage, bytes int) (pieces []piece) {
	if page.Through >= query.Through {
		return nil
	}
	var sample []base.Key
	for i := 0; i < len(page.Changes); i += 1 + len(page.Changes)/(16*maxCuts) {
		sample = append(sample, page.Changes[i].Key)
	}
	slices.Sort(sample)
	bytesLeft := float64(page.Density(query.After)) * query.Through.Sub(page.Through).Seconds()
	count := min(int(min(2*bytesLeft/float64(bytes), maxCuts))+1, len(sample))
	var start base.Key
	add := func(end base.Key) {
		if start >= end {
			return
		}
		if spans := (base.Span{Start: start, End: end}).Clip(query.Spans); len(spans) > 0 {
			pieces = append(pieces, piece{spans, page.Through})
		}
		start = end
	}
	for i := 1; i < count; i++ {
		add(sample[i*len(sample)/count])
	}
	add(base.MaxKey)
	return pieces
}
