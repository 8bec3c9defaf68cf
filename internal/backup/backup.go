// Package backup copies a cluster's database, as of one timestamp, to a folder or to S3, and back into a new cluster.
//
//	ranges <--> a node (server.go) <--> the operator's command (backup.go, restore.go) <--> an Archive
//
//	000001/k3x9-0.rows ...  000001/manifest.json     full
//	000002/p7c2-0.rows ...  000002/manifest.json     incremental: what differs from 1
//	000003/w5n4-0.rows                               did not finish
//
// Rows pass through the command, so nodes need no credentials for the archive and no shared folder.
//
// Old versions are soon collected, so a backup takes a hold on its timestamp, which every node obeys. That is
// only a courtesy: a range refuses a read that it can no longer answer, and the backup then fails.
//
// For the same reason an incremental backup cannot ask the ranges what has been deleted since the last. It
// reads everything, compares it with the earlier backups, and stores the difference. So it saves space and not
// time, but is right however long ago its parent was taken, and checks the parent's files on the way.
package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/base"
)

// Options are common to backing up and restoring.
type Options struct {
	Workers int
	Rate    int64 // the most bytes of rows a second that a backup reads, or zero
	// Progress, which may be nil, is told how much of a stage is done. Calls do not overlap.
	Progress func(stage string, done, total int64)
}

// inParallel does a stage's tasks, each with a weight, and stops at the first error.
func (o Options) inParallel(ctx context.Context, stage string, weights []int64, do func(ctx context.Context, i int) error) error {
	var mu sync.Mutex
	var done, total int64
	advance := func(by int64) {
		mu.Lock()
		defer mu.Unlock()
		if done += by; o.Progress != nil && total > 0 {
			o.Progress(stage, done, total)
		}
	}
	for _, w := range weights {
		total += w
	}
	advance(0)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(o.Workers, 1))
	for i, w := range weights {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			err := do(ctx, i)
			if err == nil {
				advance(w)
			}
			return err
		})
	}
	return group.Wait()
}

// Take makes a backup: an incremental one if it is given a parent.
func Take(ctx context.Context, node *Client, a *Archive, parent *Chain, o Options) (*Manifest, error) {
	numbers, err := a.Numbers(ctx)
	if err != nil {
		return nil, err
	}
	began, err := node.ask(ctx, message{op: opBegin})
	if err != nil {
		return nil, err
	}
	t := &taker{node: node, archive: a, at: began.at, parent: &Chain{}, pace: pacer{rate: o.Rate}}
	m := &Manifest{Number: slices.Max(append(numbers, 0)) + 1, Cluster: began.text, Taken: time.Now().UTC().Truncate(time.Second)}
	if parent != nil {
		t.parent, m.Parent, m.ParentSum = parent, parent.Manifests[0].Number, parent.Manifests[0].sum
	}
	t.prefix = folderOf(m.Number) + strings.ToLower(rand.Text()[:8]) // two commands at once must not share files
	m.notePlacement(began.ranges)
	defer t.hold(ctx)()

	shares, weights := divide(began.ranges)
	files := make([][]File, len(shares))
	err = o.inParallel(ctx, "backing up", weights, func(ctx context.Context, i int) (err error) {
		files[i], err = t.copy(ctx, shares[i])
		return err
	})
	if err == nil {
		_, err = node.ask(ctx, message{op: opConfirm, at: t.at})
	}
	if err == nil {
		m.Files = slices.Concat(files...)
		err = a.putManifest(ctx, m)
	}
	if err != nil {
		return nil, fmt.Errorf("backup %d %w: %w", m.Number, ErrUnfinished, err)
	}
	return m, nil
}

func (m *Manifest) notePlacement(ranges []rangeInfo) {
	for i, r := range ranges {
		if r.pinned {
			m.Splits = append(m.Splits, []byte(r.span.Start))
		}
		if r.home != "" && i > 0 && ranges[i-1].home == r.home {
			m.Homes[len(m.Homes)-1].End = []byte(r.span.End)
		} else if r.home != "" {
			m.Homes = append(m.Homes, Home{[]byte(r.span.Start), []byte(r.span.End), r.home})
		}
	}
}

// divide gives each task a file's worth of neighbouring ranges, so that small ranges do not make small files.
func divide(ranges []rangeInfo) (shares [][]base.Span, weights []int64) {
	const leastWeight = fileBytes / 128 // even an empty range takes a trip
	for _, r := range ranges {
		if n := len(weights); n == 0 || weights[n-1] >= fileBytes {
			shares, weights = append(shares, nil), append(weights, 0)
		}
		last := len(shares) - 1
		shares[last], weights[last] = append(shares[last], r.span), weights[last]+max(r.bytes, leastWeight)
	}
	return shares, weights
}

type taker struct {
	node    *Client
	archive *Archive
	parent  *Chain
	at      base.Timestamp
	prefix  string
	files   atomic.Int64
	pace    pacer
}

// hold keeps renewing the hold on the backup's timestamp, until it is released. A failure is left for the reads to find.
func (t *taker) hold(ctx context.Context) (release func()) {
	ctx, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for sleep(ctx, holdLife/10) == nil {
			t.node.ask(ctx, message{op: opHold, at: t.at})
		}
	})
	return func() {
		stop()
		renewing.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second) // else it lapses
		defer cancel()
		t.node.ask(ctx, message{op: opRelease, at: t.at})
	}
}

// copy stores the rows of neighbouring spans, where they differ from the parent's.
func (t *taker) copy(ctx context.Context, spans []base.Span) (files []File, _ error) {
	out := batcher{limit: fileBytes, send: func(rows pairs) error {
		f, err := t.archive.putRows(ctx, fmt.Sprintf("%s-%d.rows", t.prefix, t.files.Add(1)), rows)
		files = append(files, f)
		return err
	}}
	earlier := t.parent.streams(ctx, base.Span{Start: spans[0].Start, End: spans[len(spans)-1].End})
	live := &stream{more: func() (pairs, bool, error) {
		page, err := t.node.ask(ctx, message{op: opRead, at: t.at, span: spans[0]})
		if err != nil {
			return nil, false, err
		}
		if spans[0] = page.span; page.span.Empty() {
			spans = spans[1:]
		}
		return page.rows, len(spans) == 0, sleep(ctx, t.pace.pause(page))
	}}
	for m, err := range merge(append([]*stream{live}, earlier...)) {
		if err == nil && (!bytes.Equal(m.first, m.older) || (m.first == nil) != (m.older == nil)) {
			err = out.add(pair{m.key, m.first})
		}
		if err != nil {
			return nil, err
		}
	}
	err := out.flush()
	return files, err
}

// pacer keeps a backup behind live traffic. Like catch-up it has a cap, and gives way when work queues: a page
// takes longer then, and a worker rests for a multiple of the time that its last page took.
type pacer struct {
	rate int64
	mu   sync.Mutex
	next time.Time // when the bytes so far are paid for
}

func (p *pacer) pause(page message) time.Duration {
	const restFactor, longestRest = 2, time.Second
	rest := min(restFactor*page.took, longestRest)
	if p.rate == 0 {
		return rest
	}
	size := 0
	for _, row := range page.rows {
		size += row.size()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); p.next.Before(now) {
		p.next = now
	}
	p.next = p.next.Add(time.Duration(float64(size) / float64(p.rate) * float64(time.Second)))
	return max(rest, time.Until(p.next))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
