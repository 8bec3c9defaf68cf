package subscription

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/sql/sqlerr"
)

// This file keeps a large transaction whole. It arrives in parts, and each is reduced to statements, which take far less
// memory. They commit together. Only a transaction that has proved too large for one commit goes to parts.go.

// triesAtWhole is how often in a row one commit must find too little memory, on a node that has no other use for it.
// The memory may be a leaseholder's, whose other users the worker cannot see.
const triesAtWhole = 3

// leastDivided is the weight up to which a transaction is never divided, as it fits on any node: 10,000 narrow rows.
const leastDivided = batchWeight / 4

// largeTries is what a worker has learnt from its tries at one transaction.
type largeTries struct {
	commit   lsn
	careful  bool // see merger
	tooLarge int
}

// errReadAgain has the worker ask the source for a transaction once more, to apply it in another way.
var errReadAgain = errors.New("a large transaction must be read again")

func (w *worker) triesAt(commit lsn) *largeTries {
	if w.large.commit != commit {
		w.large = largeTries{commit: commit}
	}
	return &w.large
}

func (a *applier) mayDivide(commit lsn) bool {
	return a.large.commit == commit && a.large.tooLarge >= triesAtWhole
}

// take applies a batch, but holds back any parts of a transaction that has not ended.
func (a *applier) take(ctx context.Context, batch []*transaction) error {
	i := slices.IndexFunc(batch, func(t *transaction) bool { return t.end == 0 || t.earlier > 0 || a.mayDivide(t.commit) })
	var err error
	switch {
	case len(batch) == 0:
		return nil
	case i < 0:
		return a.apply(ctx, batch)
	case i > 0:
		err = a.apply(ctx, batch[:i])
	case a.mayDivide(batch[0].commit):
		err = a.applyPart(ctx, batch[0])
	default:
		err = a.hold(ctx, batch[0])
	}
	if err != nil {
		return err
	}
	return a.take(ctx, batch[max(i, 1):])
}

// hold adds a part to those before it, and commits them all with the last.
func (a *applier) hold(ctx context.Context, part *transaction) error {
	tries := a.triesAt(part.commit)
	work, to, err := a.translate([]*transaction{part}, tries.careful)
	if err != nil {
		return failedAt(part, err)
	}
	a.held = append(a.held, work...)
	if sizeOf(a.held) > a.CommitBytes {
		tries.tooLarge = triesAtWhole
		return errReadAgain
	} else if part.end == 0 {
		return nil
	}
	err = a.commitUpTo(ctx, a.held, to)
	a.held = nil
	switch {
	case err == nil || errors.Is(err, errFenced):
		return err
	case mayComeOfMerging(err) && !tries.careful:
		tries.careful = true
		return errReadAgain
	case tooLarge(err):
		return a.afterTooLarge(part, err)
	}
	return failedAt(part, err)
}

func sizeOf(work []Statement) (bytes int) {
	for _, s := range work {
		bytes += len(s.SQL)
		for _, param := range s.Params {
			bytes += len(param)
		}
	}
	return bytes
}

// afterTooLarge counts a failure to commit a whole transaction, unless others may have caused it.
func (a *applier) afterTooLarge(last *transaction, cause error) error {
	tries := a.triesAt(last.commit)
	isSmall := last.earlier == 0 && last.weight < leastDivided
	switch {
	case sqlerr.CodeOf(cause) == sqlerr.OutOfMemory && (isSmall || a.session.IsCrowded()):
		tries.tooLarge = 0
		return failedAt(last, sqlerr.New(sqlerr.InsufficientResources, "waiting for memory that other sessions hold"))
	case isSmall:
		return failedAt(last, cause)
	}
	tries.tooLarge++
	return fmt.Errorf("%w: %w", errReadAgain, cause)
}
