// Package backup copies a cluster's database, as of one timestamp, to a folder or to S3, and back into a new cluster.
//
//	the command (backup.go, restore.go) cuts the job into tasks (job.go), and a worker (work.go) does each:
//
//	ranges <--> one node <--> workers in the command <--> an Archive
//	ranges <--> workers in every node <-----------------> an Archive       with Options.Direct
//
//	000001/k3x9-0.rows ...  000001/manifest.json     full
//	000002/p7c2-0.rows ...  000002/manifest.json     incremental: what differs from 1
//	000003/w5n4-0.rows                               did not finish
//
// The first way needs no credentials on the nodes and no shared folder, but is only as fast as one machine. The
// second grows with the cluster. Either way each node paces its own reading (priority.Pacer).
//
// Old versions are soon collected, so a backup takes a hold on its timestamp, which every node obeys. That is
// only a courtesy: a range refuses a read that it can no longer answer, and the backup then fails.
//
// An incremental backup asks the ranges for the rows that are newer than its parent. That needs no hold, except that a
// range forgets its deletions. One that may have done so says so, and is read whole and compared with the parent.
//
// The continuous archive (archiver.go, segment.go) has every change in between, so that a restore can go on from a
// backup to any moment (moment.go). table.go restores one table into a cluster that is in use. A place holds one
// history of one cluster, which receipt.go and turn.go make sure of.
package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/sleep"
)

// Take makes a backup: an incremental one if it is given a parent.
func Take(ctx context.Context, node *Client, a *Archive, parent *Chain, o Options) (*Manifest, error) {
	if parent != nil {
		if err := parent.CheckPresent(ctx); err != nil {
			return nil, fmt.Errorf("%w; take a full backup", err)
		}
	}
	if err := a.checkSecret(ctx, node.ask, o); err != nil {
		return nil, err
	}
	if err := a.store.checkExclusive(ctx); err != nil {
		return nil, err
	}
	for range maxNumberTries {
		if m, err := takeNext(ctx, node, a, parent, o); !errors.Is(err, errNumberTaken) {
			return m, err
		}
	}
	return nil, errNumberTaken
}

// maxNumberTries is how many backups may begin at once. One of them wins every try.
const maxNumberTries = 20

var errNumberTaken = errors.New("too many other backups are beginning in that place")

// takeNext makes the backup with the next number, or fails with errNumberTaken. It gets its timestamp after it has seen
// the earlier numbers, and before it claims its own. So a backup with a higher number is never of an earlier time.
func takeNext(ctx context.Context, node *Client, a *Archive, parent *Chain, o Options) (*Manifest, error) {
	numbers, err := a.Numbers(ctx)
	if err != nil {
		return nil, err
	}
	began, err := node.ask(ctx, message{op: opBegin})
	if err != nil {
		return nil, err
	}
	defer hold(ctx, node, began.at)()
	if began.limit > newestFormat {
		return nil, fmt.Errorf("the cluster's backups have format %d; use the binary that its nodes run", began.limit)
	}
	if err := a.checkTakes(ctx, node.ask, began.text); err != nil {
		return nil, err
	}
	m := &Manifest{Number: slices.Max(append(numbers, 0)) + 1, Cluster: began.text, At: began.at, format: began.limit}
	if err := a.put(ctx, claimName(m.Number), []byte(rand.Text())); errors.Is(err, fs.ErrExist) {
		return nil, errNumberTaken
	} else if err != nil {
		return nil, fmt.Errorf("backup %d %w: %w", m.Number, ErrUnfinished, err)
	}
	m.Taken = time.Unix(0, began.wall).UTC()
	m.notePlacement(began.ranges)
	if parent == nil {
		if began.ranges, err = cutLargest(ctx, node.ask, began, o.Workers); err != nil {
			return nil, fmt.Errorf("backup %d %w: %w", m.Number, ErrUnfinished, err)
		}
	}
	tasks := divide(began.ranges, o.Direct)
	if parent != nil {
		m.Parent = parent.Manifests[0].Number
		m.ParentSum = parent.Manifests[0].sum
		began.receipts = append(began.receipts, parent.Manifests[0].Receipt)
	}
	for _, t := range tasks {
		q := &t.request
		q.op, q.at, q.text, q.bytes = opCopy, began.at, folderOf(m.Number), o.Rate
		if parent != nil {
			q.files = parent.files(bounds(q.spans))
		}
		// Without a receipt the parent's timestamp may be of another history, so every row is compared.
		if parent != nil && parent.Manifests[0].Receipt != (Receipt{}) {
			q.since = parent.Manifests[0].At
		}
	}
	var confirmed message
	if err = newJob(o, node, a).run(ctx, "backing up", tasks); err == nil {
		confirmed, err = node.ask(ctx, message{op: opConfirm, at: began.at, receipts: began.receipts})
	}
	if err == nil && confirmed.text != m.Cluster {
		err = fmt.Errorf("it began in cluster %s, and ended in %s; take it again", m.Cluster, confirmed.text)
	}
	if err == nil {
		m.Receipt = confirmed.receipts[0]
		for _, t := range tasks {
			m.Files = append(m.Files, t.files...)
		}
		err = a.finish(ctx, node, m)
	}
	if err != nil {
		return nil, fmt.Errorf("backup %d %w: %w", m.Number, ErrUnfinished, err)
	}
	// The backup is whole even if the cluster never hears so. Its metrics then only show an older one.
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	node.ask(ctx, message{op: opRelease, at: began.at, wall: began.wall})
	return m, nil
}

// finish writes a backup's manifest, if the place still has all that the backup needs. Meanwhile files may have been
// pruned, a disk unmounted, or another cluster's first backup finished there.
func (a *Archive) finish(ctx context.Context, node *Client, m *Manifest) error {
	if err := a.checkTakes(ctx, node.ask, m.Cluster); err != nil {
		return err
	}
	if err := a.checkPresent(ctx, m); err != nil {
		return err
	}
	if m.Parent != 0 {
		if err := a.CheckPresent(ctx, m.Parent); err != nil {
			return err
		}
	}
	if err := a.renew(ctx); err != nil {
		return err
	}
	if _, err := a.takeTurn(ctx, node.ask, m.Cluster, m.Receipt, turn{}); err != nil {
		return err
	}
	return a.putManifest(ctx, m)
}

// checkTakes fails unless the place may take a backup or the changes of a cluster, as that now is.
func (a *Archive) checkTakes(ctx context.Context, ask asker, cluster string) error {
	if err := a.checkBelongsTo(ctx, cluster); err != nil {
		return err
	}
	return a.checkContinues(ctx, ask)
}

func (m *Manifest) notePlacement(ranges []rangeInfo) {
	for i, r := range ranges {
		if r.pinned {
			m.Splits = append(m.Splits, []byte(r.span.Start))
		} else if i > 0 {
			m.Cuts = append(m.Cuts, []byte(r.span.Start))
		}
		if r.home != "" && i > 0 && ranges[i-1].home == r.home {
			m.Homes[len(m.Homes)-1].End = []byte(r.span.End)
		} else if r.home != "" {
			m.Homes = append(m.Homes, Home{[]byte(r.span.Start), []byte(r.span.End), r.home})
		}
	}
}

// cutLargest returns the ranges, with those in parts that one worker would still be reading when the others are done.
// A large cluster has none such.
func cutLargest(ctx context.Context, ask asker, began message, workers int) (parts []rangeInfo, _ error) {
	const tasksPerWorker = 4
	var total int64
	for _, r := range began.ranges {
		total += r.bytes
	}
	largest := max(total/int64(tasksPerWorker*max(workers, 1)), 2*fileBytes)
	for _, r := range began.ranges {
		if r.bytes <= largest {
			parts = append(parts, r)
			continue
		}
		cut, err := ask(ctx, message{op: opDivide, at: began.at, spans: []base.Span{r.span}, limit: int(1 + r.bytes/largest)})
		if err != nil {
			return nil, err
		}
		assert.That(len(cut.spans) > 0 && bounds(cut.spans) == r.span, "the parts of %v are %v", r.span, cut.spans)
		for _, span := range cut.spans {
			parts = append(parts, rangeInfo{span: span, bytes: r.bytes / int64(len(cut.spans)), leaseholder: r.leaseholder})
		}
	}
	return parts, nil
}

// divide gives each task a file's worth of neighbouring ranges, so that small ranges do not make small files.
// A direct one goes to the leaseholder of its largest range, and so the work is spread as the leases are.
func divide(ranges []rangeInfo, direct bool) (tasks []*task) {
	const leastWeight = fileBytes / 128 // even an empty range takes a trip
	var largest int64
	for _, r := range ranges {
		if len(tasks) == 0 || tasks[len(tasks)-1].weight >= fileBytes {
			tasks = append(tasks, new(task))
			largest = -1
		}
		t := tasks[len(tasks)-1]
		t.request.spans = append(t.request.spans, r.span)
		t.weight = t.weight + max(r.bytes, leastWeight)
		if direct && r.bytes > largest {
			t.address = r.leaseholder
			largest = r.bytes
		}
	}
	return tasks
}

// hold keeps renewing the hold on a backup's timestamp, until it is released. A failure is left for the reads to find.
func hold(ctx context.Context, node *Client, at base.Timestamp) (release func()) {
	ctx, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for sleep.For(ctx, holdLife/10) == nil {
			node.ask(ctx, message{op: opHold, at: at})
		}
	})
	return func() {
		stop()
		renewing.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second) // else it lapses
		defer cancel()
		node.ask(ctx, message{op: opRelease, at: at})
	}
}
