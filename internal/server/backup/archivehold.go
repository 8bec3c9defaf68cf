package backup

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/walltime"
)

// This file is a node's side of the continuous archive: see archiver.go.

// lockArchive returns an archive's hold, or nil if it has none that still keeps history.
func lockArchive(ctx context.Context, txn kv.Txn, name string) (_ *retention.Hold, now base.Timestamp, _ error) {
	hold, err := retention.Lock(ctx, txn, name)
	if err != nil {
		return nil, 0, err
	}
	now, err = txn.Snapshot(ctx, 0)
	if hold != nil && hold.Lapsed(now) {
		hold = nil
	}
	return hold, now, err
}

// archiveStart is the Data of an archive's hold: the timestamp since which it has had no gap.
type archiveStart struct{ since base.Timestamp }

func (a *archiveStart) Code(c *codec.Coder) { codec.Uint(c, &a.since) }

// beginArchive returns an archive's position as at, and its start as since. If it has no hold, it begins now,
// and says yes.
func (s *Server) beginArchive(ctx context.Context, name string, reply *message) error {
	isNew := false
	begin := func(txn kv.Txn) error {
		hold, now, err := lockArchive(ctx, txn, name)
		if err != nil {
			return err
		}
		if hold == nil || isNew {
			isNew = true
			hold = &retention.Hold{Name: name, At: now, Limited: true, Data: codec.Append(nil, &archiveStart{now})}
			retention.Put(txn, *hold)
		}
		var start archiveStart
		err = codec.Decode(hold.Data, &start)
		reply.at = hold.At
		reply.since = start.since
		reply.yes = isNew
		return err
	}
	if err := kv.Update(ctx, s.DB, begin); err != nil || !isNew {
		return err
	}
	// A new archive starts after its hold has committed. So whoever drops a table that it has yet to read sees the hold.
	return kv.Update(ctx, s.DB, begin)
}

var errArchiveEnded = errors.New("the archive has been stopped, or has fallen behind by more than " +
	"regionfast.change_retention; run the command again to begin a new one")

// moveArchive takes word that an archive is durable up to a timestamp, and returns the position of its hold.
func (s *Server) moveArchive(
	ctx context.Context, name string, to base.Timestamp, receipts ...Receipt,
) (at base.Timestamp, _ error) {
	if err := s.mustHave(ctx, receipts); err != nil {
		return 0, err
	}
	err := kv.Update(ctx, s.DB, func(txn kv.Txn) error {
		hold, _, err := lockArchive(ctx, txn, name)
		if err != nil {
			return err
		} else if hold == nil {
			return errArchiveEnded
		}
		hold.At = max(hold.At, to)
		at = hold.At
		retention.Put(txn, *hold)
		return nil
	})
	return at, err
}

var errArchiveLost = errors.New("the history that the archive needs is gone; stop it with --stop, and begin a new one")

// nextSegment returns the changes that follow q.at.
func (s *Server) nextSegment(ctx context.Context, q, reply *message) error {
	now, err := kv.Now(ctx, s.DB)
	if err != nil {
		return err
	}
	reply.at = now.Add(-kv.ClosedAfter)
	query := kv.ChangeQuery{Spans: []base.Span{everything}, After: q.at, Through: reply.at, MaxBytes: segmentBytes}
	if reply.at.Sub(q.at) > kv.FarBehind {
		query.MaxBytes = min(max(int(s.Memory/16), segmentBytes), largeSegmentBytes)
	}
	query.Narrow(q.bytes)
	page, err := s.Cluster.Changes(ctx, query)
	if errors.Is(err, kv.ErrTooOld) { // another archiver may have copied these changes, and moved the hold past them
		query.Through = reply.at
		if query.After, err = s.moveArchive(ctx, q.text, q.at, q.receipts...); err == nil {
			page, err = s.Cluster.Changes(ctx, query)
		}
	}
	if errors.Is(err, kv.ErrTooOld) {
		return errArchiveLost
	} else if err != nil {
		return err
	}
	next := segment{after: query.After, through: page.Through, changes: page.Changes}
	// The receipt and the cluster's name come afterwards, so that they cover the whole page.
	var trips errgroup.Group
	trips.Go(func() error { return s.issueReceipt(ctx, q, reply) })
	trips.Go(func() (err error) {
		if next.cluster, err = s.history(ctx); err == nil {
			next.timeline, err = walltime.Read(ctx, s.DB, s.Cluster, next.after, s.WallClock)
		}
		return err
	})
	trips.Go(func() (err error) {
		_, next.format, err = s.formats(ctx)
		return err
	})
	if q.yes {
		trips.Go(func() (err error) {
			reply.yes, err = s.anyEncrypted(ctx)
			return err
		})
	}
	if err := trips.Wait(); err != nil {
		return err
	}
	next.receipt = reply.receipts[0]
	reply.data = codec.Append(nil, &next)
	reply.bytes = page.Density(next.after)
	reply.nodes = s.liveNodes()
	return nil
}
