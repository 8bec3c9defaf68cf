package backup

import (
	"context"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

const (
	// batchBytes is the rows of one transaction of a restore.
	batchBytes = 512 << 10
	// splitsAtOnce keeps a request well inside its time limit.
	splitsAtOnce = 2000
)

// Verify reads every file of the chain, and reports the first that is missing, cut short or corrupt.
func (c *Chain) Verify(ctx context.Context, o Options) error {
	var files []File
	var weights []int64
	for _, m := range c.Manifests {
		for _, f := range m.Files {
			files, weights = append(files, f), append(weights, f.Bytes)
		}
	}
	return o.inParallel(ctx, "verifying", weights, func(ctx context.Context, i int) error {
		_, err := c.archive.getRows(ctx, files[i])
		return err
	})
}

// Restore verifies the chain, and then fills a new cluster from it. It returns the regions whose homes it has left
// out, as the cluster has no node there.
//
// The catalog goes last, in one transaction, so no table shows until all are whole. If a restore is interrupted it
// can be run again, with the same backup.
func (c *Chain) Restore(ctx context.Context, node *Client, o Options) (homeless []string, err error) {
	claim := c.Manifests[0].sum
	if _, err = node.ask(ctx, message{op: opCheck, text: claim}); err == nil { // so as not to verify for hours in vain
		err = c.Verify(ctx, o)
	}
	if err == nil {
		_, err = node.ask(ctx, message{op: opClaim, text: claim})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was changed", err)
	}

	homeless, err = c.place(ctx, node)
	if err == nil {
		spans := c.tasks()
		err = o.inParallel(ctx, "restoring", slices.Repeat([]int64{1}, len(spans)), func(ctx context.Context, i int) error {
			return c.send(ctx, node, spans[i], batchBytes, message{op: opWrite, text: claim})
		})
	}
	if err == nil {
		err = c.send(ctx, node, base.Span{Start: kv.FirstSQLKey, End: kv.FirstTableKey}, 1<<62, message{op: opFinish, text: claim})
	}
	if err != nil {
		return nil, fmt.Errorf("the restore did not finish, and can be run again: %w", err)
	}
	return homeless, nil
}

// place makes the splits and homes that were asked for. Those that came from size and load will come again.
func (c *Chain) place(ctx context.Context, node *Client) (homeless []string, _ error) {
	m := c.Manifests[0]
	for keys := range slices.Chunk(m.Splits, splitsAtOnce) {
		request := message{op: opSplit}
		for _, key := range keys {
			request.rows = append(request.rows, pair{key: base.Key(key)})
		}
		if _, err := node.ask(ctx, request); err != nil {
			return nil, err
		}
	}
	for _, home := range m.Homes {
		reply, err := node.ask(ctx, message{op: opHome, text: home.Region, span: base.Span{Start: base.Key(home.Start), End: base.Key(home.End)}})
		if err != nil {
			return nil, err
		} else if reply.text != "" && !slices.Contains(homeless, home.Region) {
			homeless = append(homeless, home.Region)
		}
	}
	return homeless, nil
}

// tasks cuts the tables' keys where the files of the chain's largest backup begin.
func (c *Chain) tasks() (spans []base.Span) {
	start := kv.FirstTableKey
	for _, f := range slices.MaxFunc(c.Manifests, func(a, b *Manifest) int { return len(a.Files) - len(b.Files) }).Files {
		if end := base.Key(f.First); end > start {
			spans, start = append(spans, base.Span{Start: start, End: end}), end
		}
	}
	return append(spans, base.Span{Start: start, End: base.MaxKey})
}

// send sends the rows of a span in copies of a request.
func (c *Chain) send(ctx context.Context, node *Client, span base.Span, limit int, request message) error {
	out := batcher{limit: limit, send: func(rows pairs) error {
		request.rows = rows
		_, err := node.ask(ctx, request)
		return err
	}}
	for m, err := range merge(append([]*stream{{}}, c.streams(ctx, span)...)) {
		if err == nil && m.older != nil {
			err = out.add(pair{m.key, m.older})
		}
		if err != nil {
			return err
		}
	}
	if request.op == opFinish { // even with no rows
		return out.send(out.rows)
	}
	return out.flush()
}
