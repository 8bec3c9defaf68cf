package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

const (
	// batchBytes is the weight of the rows in one transaction of a restore. Their block is then small enough to be packed,
	// and large enough to go straight to the bottom of a store.
	batchBytes = 2<<20 - 128<<10
	// splitsAtOnce keeps a request well inside its time limit.
	splitsAtOnce = 2000
)

// Verify reads every file of the chain, and reports the first that is missing, cut short or corrupt.
func (c *Chain) Verify(ctx context.Context, o Options) error {
	if err := c.verify(ctx, newJob(o, nil, c.archive), nil, false); err != nil {
		return err
	}
	_, _, err := c.readCatalog(ctx, o)
	return err
}

func (c *Chain) verify(ctx context.Context, j *job, nodes []string, onlyChecksums bool) error {
	var tasks []*task
	for _, m := range c.Manifests {
		for _, f := range m.Files {
			request := message{op: opVerify, files: [][]File{{f}}, yes: onlyChecksums}
			tasks = append(tasks, &task{weight: f.Bytes, request: request})
		}
	}
	return j.run(ctx, "verifying", deal(tasks, nodes))
}

// deal hands tasks to the nodes in turn, if there are any.
func deal(tasks []*task, nodes []string) []*task {
	for i := 0; i < len(tasks) && len(nodes) > 0; i++ {
		tasks[i].address = nodes[i%len(nodes)]
	}
	return tasks
}

// Restore verifies the chain, and then fills a new cluster from it. It returns the regions whose homes it has left
// out, as the cluster has no node there.
//
// The catalog goes last, in one transaction, so no table shows until all are whole. If a restore is interrupted it
// can be run again, with the same backup, and for the same moment or a later one.
func (c *Chain) Restore(ctx context.Context, node *Client, o Options) (homeless []string, err error) {
	c, earlier, err := c.afterEarlierRun(ctx, node)
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was changed", err)
	}
	r := restoration{Chain: c, job: newJob(o, node, c.archive), run: rand.Text()}
	checked, err := node.ask(ctx, message{op: opCheck, text: r.claimName()}) // so as not to verify for hours in vain
	if !o.Direct {
		checked.nodes = nil
	}
	if err == nil {
		err = c.checkFormats(checked)
	}
	if err == nil {
		err = c.verify(ctx, r.job, checked.nodes, true)
	}
	var catalogRows pairs
	if err == nil {
		r.catalog, catalogRows, err = c.readCatalog(ctx, o)
	}
	if err == nil {
		err = c.checkFormats(checked) // now that the segments have been read
	}
	if err == nil {
		err = checkWhole(r.catalog.Withheld())
	}
	if err == nil {
		r.asked, err = c.placementIn(ctx, r.catalog.Snapshot)
	}
	for i := 0; i < len(catalogRows) && err == nil; i++ {
		row := &catalogRows[i]
		row.value, err = catalog.AsRestored(row.key, row.value, max(c.until, c.Manifests[0].At))
	}
	if err == nil {
		_, err = node.ask(ctx, message{op: opClaim, text: r.claimName()})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was changed", err)
	}

	r.garbage = r.catalog.Garbage()
	if earlier != nil {
		err = r.discardDroppedSince(ctx, earlier)
	}
	if err == nil {
		homeless, err = r.place(ctx, node)
	}
	if err == nil {
		err = r.job.run(ctx, "restoring", deal(r.tasks(), checked.nodes))
	}
	if err == nil {
		err = r.replay(ctx)
	}
	if err == nil {
		err = atKeys(ctx, node, opUnpin, r.cuts())
	}
	if err == nil {
		_, err = node.ask(ctx, message{op: opFinish, text: r.claimName(), rows: catalogRows})
	}
	if err != nil {
		return nil, fmt.Errorf("the restore did not finish, and can be run again: %w", err)
	}
	return homeless, nil
}

// checkWhole refuses a moment at which some tables have only a part of a transaction.
func checkWhole(tables []*catalog.Table) error {
	for _, t := range tables {
		if t.Withholding != nil {
			return fmt.Errorf("at that moment a subscription had applied a part of a transaction to table %q; "+
				"restore with --at %s, or to a moment after that transaction", t.Name, formatLSN(t.Withholding.Whole))
		}
	}
	return nil
}

// afterEarlierRun returns the chain to restore into a cluster, which may hold a part of an earlier moment, as when
// "latest" has moved on. The chain must then begin with the same backup, so that it writes every key that the earlier
// run has. That run's chain is returned too.
func (c *Chain) afterEarlierRun(ctx context.Context, node *Client) (chain, earlier *Chain, _ error) {
	reply, err := node.ask(ctx, message{op: opClaimed})
	held := parseClaim(reply.text)
	if err != nil || reply.text == "" || held.until == c.until && held.sum == c.Manifests[0].sum {
		return c, nil, err
	}
	numbers, err := c.archive.Numbers(ctx)
	for _, number := range numbers {
		if m, err := c.archive.Manifest(ctx, number); err != nil || m.sum != held.sum {
			continue
		}
		if earlier, err = c.archive.Chain(ctx, number); err != nil {
			return nil, nil, err
		}
		from := earlier.Manifests[0].At
		names, err := c.archive.segments(ctx, from)
		if err != nil {
			return nil, nil, err
		}
		if from == 0 || c.until < max(from, held.until) || !leadsTo(names, from, c.until) {
			how := fmt.Sprint("--backup ", number)
			if held.until != 0 {
				how = "--at " + formatLSN(held.until)
			}
			return nil, nil, fmt.Errorf("the cluster holds part of another backup or moment; "+
				"finish restoring that with %s, or start a new cluster", how)
		}
		earlier.segments = between(names, from, c.until)
		later := *earlier
		later.until = c.until
		earlier.until = held.until
		return &later, earlier, nil
	}
	return c, nil, err // the node refuses it
}

// discardDroppedSince removes what a run for an earlier moment may have written of the tables that are gone by now.
func (r *restoration) discardDroppedSince(ctx context.Context, earlier *Chain) error {
	then, _, err := earlier.readCatalog(ctx, r.job.Options)
	if err != nil {
		return err
	}
	known := then.Garbage()
	for _, span := range r.garbage {
		if slices.Contains(known, span) {
			continue
		}
		request := message{op: opDiscard, text: r.claimName(), spans: []base.Span{span}}
		if _, err := r.job.node.ask(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// restoration is one run of Restore.
type restoration struct {
	*Chain
	job     *job
	catalog *catalog.Replayed
	asked   placement
	// garbage is the keys of tables that had been dropped, in order. A chain can have their rows, since a drop deletes
	// none.
	garbage []base.Span

	run  string // random
	step int    // each writes a key at most once
}

// claimName names what is being restored, the run, and its step. A cluster takes only the writes of the step that has
// claimed it last. So a request that has been held up cannot undo what a later step has written. A run can take the
// cluster from another only with its first step, since the other may have undone any of the rest.
func (r *restoration) claimName() string {
	return fmt.Sprintf("%s@%d %s %09d", r.Manifests[0].sum, r.until, r.run, r.step)
}

// claimParts is what a claimName says.
type claimParts struct {
	sum   string
	until base.Timestamp
	run   string
	step  int
}

func parseClaim(name string) (c claimParts) {
	sum, rest, _ := strings.Cut(name, "@")
	c.sum = sum
	_, _ = fmt.Sscanf(rest, "%d %s %d", &c.until, &c.run, &c.step) // the oldest versions had only the sum
	return c
}

func (r *restoration) isGarbage(key base.Key) bool { return len(base.Point(key).Clip(r.garbage)) > 0 }

// replay writes the archive's changes on top of the backup, as many at a time as fit in memory.
func (r *restoration) replay(ctx context.Context) error {
	var changed netChanges
	flush := func() error {
		var tasks []*task
		r.step++
		out := batcher{limit: batchBytes, send: func(rows pairs) error {
			tasks = append(tasks, &task{request: message{op: opWrite, text: r.claimName(), rows: slices.Clone(rows)}})
			return nil
		}}
		for _, row := range changed.sorted() {
			_ = out.add(row) // send never fails
		}
		_ = out.flush()
		changed = netChanges{}
		if _, err := r.job.node.ask(ctx, message{op: opClaim, text: r.claimName()}); err != nil {
			return err
		}
		return r.job.run(ctx, "", tasks)
	}
	unborn := r.catalog.UnbornKeys()
	err := r.eachChange(ctx, "replaying the archive", r.job.Options, func(change *kv.Change) error {
		if tableKeys.Contains(change.Key) && !r.isGarbage(change.Key) && !unborn.Contains(change.Key) {
			changed.put(change.Key, change.Row)
		}
		if changed.weight < r.job.replayBytes() {
			return nil
		}
		return flush()
	})
	if err != nil || changed.weight == 0 {
		return err
	}
	return flush()
}

// splits returns the keys at which a range must start: those that were asked for, and the bounds of the tables.
func (r *restoration) splits() [][]byte {
	keys := slices.DeleteFunc(slices.Clone(r.asked.splits),
		func(key []byte) bool { return r.isGarbage(base.Key(key)) })
	for _, bound := range r.catalog.Bounds() {
		keys = append(keys, []byte(bound))
	}
	return keys
}

// cuts returns the keys at which the old cluster's other ranges began.
func (r *restoration) cuts() [][]byte {
	bounds := r.catalog.Bounds()
	return slices.DeleteFunc(slices.Clone(r.Manifests[0].Cuts), func(key []byte) bool {
		_, isBound := slices.BinarySearch(bounds, base.Key(key))
		return isBound || r.isGarbage(base.Key(key))
	})
}

func atKeys(ctx context.Context, node *Client, do op, keys [][]byte) error {
	for some := range slices.Chunk(keys, splitsAtOnce) {
		request := message{op: do}
		for _, key := range some {
			request.spans = append(request.spans, base.Span{Start: base.Key(key)})
		}
		if _, err := node.ask(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// place makes the ranges and homes of the old cluster, so that no one range has to take all the rows and split.
func (r *restoration) place(ctx context.Context, node *Client) (homeless []string, _ error) {
	if err := atKeys(ctx, node, opSplit, slices.Concat(r.splits(), r.cuts())); err != nil {
		return nil, err
	}
	for _, home := range r.asked.homes {
		reply, err := node.ask(ctx, message{op: opHome, text: home.Region, spans: []base.Span{{Start: base.Key(home.Start), End: base.Key(home.End)}}})
		if err != nil {
			return nil, err
		} else if reply.text != "" && !slices.Contains(homeless, home.Region) {
			homeless = append(homeless, home.Region)
		}
	}
	return homeless, nil
}

// tasks cuts the tables' keys where the files of the chain's largest backup begin, and leaves the garbage out.
func (r *restoration) tasks() (tasks []*task) {
	rest := tableKeys
	add := func(end, next base.Key) {
		if span := (base.Span{Start: rest.Start, End: end}); !span.Empty() {
			request := message{op: opLoad, text: r.claimName(), spans: []base.Span{span}, files: r.files(span)}
			tasks = append(tasks, &task{weight: 1, request: request})
		}
		rest.Start = max(rest.Start, next)
	}
	cutAt := func(end base.Key) {
		for _, garbage := range (base.Span{Start: rest.Start, End: end}).Clip(r.garbage) {
			add(garbage.Start, garbage.End)
		}
		add(end, end)
	}
	for _, f := range slices.MaxFunc(r.Manifests,
		func(a, b *Manifest) int { return len(a.Files) - len(b.Files) }).Files {
		cutAt(min(base.Key(f.First), rest.End))
	}
	cutAt(rest.End)
	// Neighbouring tasks write to the same range, and would take turns at it.
	mathrand.Shuffle(len(tasks), func(i, j int) { tasks[i], tasks[j] = tasks[j], tasks[i] })
	return tasks
}
