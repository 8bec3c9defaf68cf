package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv/retention"
)

// This file is the command's side of the continuous archive, and archivehold.go is the node's. The archive's position
// is a hold in the cluster, which moves on only when a segment is durable. So an archiver can be stopped and started
// anywhere, and leaves no gap unless the hold has lapsed.
//
// The hold is moved beside the copying, and not between segments. Moving it is a commit, which may wait some seconds
// for a failover, and the copying need not wait as well.

const (
	// ArchiveEvery is the usual length of a segment. With kv.ClosedAfter, the archive is about 4 s behind at most.
	ArchiveEvery = 2 * time.Second
	// segmentBytes ends a segment early.
	segmentBytes = 16 << 20
	// largeSegmentBytes does so while the archive is far behind. Twice that must fit in a message of a stream.
	largeSegmentBytes = 112 << 20
	// segmentTimeout allows for a pass over a large backlog. A stream is closed after five minutes.
	segmentTimeout = 4 * time.Minute
	// warnEvery keeps an outage from filling the log.
	warnEvery = 5 * time.Second
	// A backup that has failed is taken again after a pause that doubles up to the last, since each try leaves files.
	firstBackupPause, lastBackupPause = time.Second, 30 * time.Minute
	// An older release takes no turn. Its copy of the cluster can write to the place only if it has the last receipt there,
	// so only while the archive stands still. The archiver looks for that after a pause of idleSegments, and after
	// recheckSegments in any case, since two copies may have begun together. They come to 4 s and a minute.
	idleSegments, recheckSegments = 2, 30
	// tendEvery is how often the archiver looks after its place. Files expire by whole days.
	tendEvery = time.Hour

	// idFile tells a place from any other, so that two archives of one cluster have a hold each.
	idFile     = segmentsFolder + "id"
	holdPrefix = retention.ArchivePrefix
)

func (a *Archive) holdName(ctx context.Context) (string, error) {
	id, err := a.get(ctx, idFile)
	return holdPrefix + string(id), err
}

// label writes idFile and clusterFile if they are missing. Another archiver may be starting too, and the first to write
// each has its way.
func (a *Archive) label(ctx context.Context, id, cluster string) error {
	for _, file := range [][2]string{{idFile, id}, {clusterFile, cluster}} {
		if _, err := a.get(ctx, file[0]); !errors.Is(err, errMissing) {
			continue
		}
		if err := a.put(ctx, file[0], []byte(file[1])); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// Archiver copies a cluster's changes to a place as they happen.
type Archiver struct {
	Node      *Client
	Fallbacks []string // the addresses to try when Node fails, before those that the nodes advertise
	Archive   *Archive
	Every     time.Duration
	Backup    Options // for the backup that the archive begins with
	Log       *slog.Logger

	hold    string
	cluster string                   // see historyName
	nodes   atomic.Pointer[[]string] // the addresses of all the nodes that it has heard of
	receipt atomic.Pointer[Receipt]  // of the last segment, or of the start; set before durable
	durable atomic.Int64             // the timestamp up to which the place has every change
	density int64                    // of the last segment: see kv.ChangePage.Density
	turn    turn                     // of the last segment

	// These have no monotonic reading, which would leave out a sleep of the machine.
	storedAt, checkedAt time.Time

	tendEvery time.Duration // zero for the constant, but in tests

	skipped   chan struct{} // the copying has had to skip some changes
	skippedTo atomic.Int64  // the timestamp at which it last went on
}

// Run archives until ctx ends, through any node that answers. If no backup in the place leads into the archive, it
// takes one meanwhile.
func (r *Archiver) Run(ctx context.Context) error {
	began, err := r.begin(ctx)
	if err != nil {
		return err
	}
	r.receipt.Store(&began.receipts[0])
	r.durable.Store(int64(began.at))
	r.Log.Info("archiving")
	r.skipped = make(chan struct{}, 1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.keepBackedUp(ctx, began) })
	group.Go(func() error { return r.keepRenewing(ctx) })
	group.Go(func() error { return r.keepCopying(ctx) })
	group.Go(func() error { return r.keepMovingHold(ctx) })
	return group.Wait()
}

func (r *Archiver) rotation(live []string) *rotation {
	nodes := newRotation(r.Node, r.Fallbacks, live)
	nodes.cluster = clusterOf(r.cluster)
	return nodes
}

func (r *Archiver) begin(ctx context.Context) (began message, err error) {
	r.cluster, _ = r.Archive.archivedCluster(ctx) // checkTakes meets any error again
	nodes := r.rotation(nil)
	defer nodes.close()
	warn := r.warnings("the archive cannot begin, and will try again")
	ask := func(ctx context.Context, q message) (message, error) { return nodes.ask(ctx, q, warn) }
	cluster, err := ask(ctx, message{op: opDescribe})
	if err != nil {
		return began, err
	}
	nodes.cluster = clusterOf(cluster.text)
	if err := r.Archive.checkTakes(ctx, ask, cluster.text); err != nil {
		return began, err
	}
	if err := r.Archive.checkSecret(ctx, ask, r.Backup); err != nil {
		return began, err
	}
	if err := r.Archive.store.checkExclusive(ctx); err != nil {
		return began, err
	}
	_, err = r.Archive.holdName(ctx)
	isNew := errors.Is(err, errMissing)
	if errors.Is(err, errCold) { // the archive has stood still for longer than any hold lasts
		err = errors.Join(r.Archive.store.remove(ctx, idFile), r.Archive.store.remove(ctx, clusterFile))
	}
	if err != nil && !isNew {
		return began, err
	}
	if err := r.Archive.label(ctx, rand.Text(), cluster.text); err != nil {
		return began, err
	}
	if err = r.Archive.checkBelongsTo(ctx, cluster.text); err == nil {
		r.hold, err = r.Archive.holdName(ctx)
	}
	if err == nil {
		began, err = ask(ctx, message{op: opBeginArchive, text: r.hold})
	}
	if err == nil && !isNew && began.yes {
		r.Log.Warn("the archive had been stopped, or had fallen behind by more than regionfast.change_retention; " +
			"it begins anew, and the time in between cannot be restored")
	}
	r.nodes.Store(new(nodes.addresses))
	r.cluster = cluster.text
	return began, err
}

// keepBackedUp ensures a backup at the start, and again whenever another archiver has moved the hold past changes that
// this one had yet to copy. That one may write to a copy of the place, which leaves a gap here. It also does so now and
// then, since the last backup may have expired.
func (r *Archiver) keepBackedUp(ctx context.Context, began message) error {
	for {
		if err := r.ensureBackup(ctx, began); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.skipped:
			began.at = base.Timestamp(r.skippedTo.Load())
		case <-time.After(cmp.Or(r.tendEvery, tendEvery)):
			began.at = base.Timestamp(r.durable.Load())
		}
	}
}

// keepRenewing keeps the files that all segments depend on from expiring.
func (r *Archiver) keepRenewing(ctx context.Context) error {
	for {
		err := r.checkPlace(ctx)
		if err == nil {
			err = r.Archive.renew(ctx)
		}
		if err == nil {
			err = r.Archive.label(ctx, strings.TrimPrefix(r.hold, holdPrefix), r.cluster)
		}
		if isFinal(err) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		} else if err != nil {
			r.Log.Warn("files that the archive depends on may expire, if the place has a rule for that", "why", err)
		}
		if err := sleep.For(ctx, cmp.Or(r.tendEvery, tendEvery)); err != nil {
			return err
		}
	}
}

// isFinal reports whether an error says that the place must not be written to.
func isFinal(err error) bool { return errors.Is(err, errTaken) || errors.Is(err, errWouldBePlain) }

// ensureBackup keeps trying, through any node, until a backup leads into what this run copies.
func (r *Archiver) ensureBackup(ctx context.Context, began message) error {
	nodes := r.rotation(*r.nodes.Load())
	defer nodes.close()
	for pause := firstBackupPause; ; pause = min(2*pause, lastBackupPause) {
		// The files of the last backup may be what an incremental one has failed on.
		err := r.backUpIfNeeded(ctx, nodes, began, pause == firstBackupPause)
		if err == nil || isFinal(err) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		r.Log.Warn("the backup that the archive begins with has failed, and will be taken again",
			"after", pause, "why", err)
		if err := sleep.For(ctx, pause); err != nil {
			return err
		}
	}
}

// backUpIfNeeded takes a backup, unless the place has every change from the last one up to where this run began.
func (r *Archiver) backUpIfNeeded(ctx context.Context, nodes *rotation, began message, incremental bool) error {
	parent, err := r.Archive.Chain(ctx, 0)
	if err == nil {
		err = parent.CheckPresent(ctx)
	}
	if outOfReach(err) {
		return err
	}
	// A backup without a receipt may be of another history, so later moments must not rest on it.
	if err == nil && parent.Manifests[0].At >= began.since && parent.Manifests[0].Receipt != (Receipt{}) {
		from := parent.Manifests[0].At
		names, err := r.Archive.segments(ctx, from)
		if err != nil || from >= began.at || leadsTo(names, from, began.at) {
			return err
		}
		r.Log.Warn("some segments since the last backup are missing, and that time cannot be restored")
	}
	if err != nil || !incremental {
		parent = nil
	}
	if _, err := nodes.ask(ctx, message{op: opDescribe}, func(error) {}); err != nil {
		return err
	}
	r.Log.Info("taking the backup that the archive begins with")
	m, err := Take(ctx, nodes.preferred(), r.Archive, parent, r.Backup)
	if err == nil {
		r.Log.Info("the backup has finished, and any moment from then on can be restored",
			"number", m.Number, "taken", m.Taken)
	}
	return err
}

func (r *Archiver) keepCopying(ctx context.Context) error {
	nodes := r.rotation(*r.nodes.Load())
	defer nodes.close()
	for {
		start := time.Now()
		caughtUp, err := r.copySegment(ctx, nodes)
		if err == nil && caughtUp {
			err = sleep.For(ctx, r.Every-time.Since(start))
		}
		if err != nil {
			return err
		}
	}
}

// request goes on from where the archive is, in a cluster that has all that has been copied.
func (r *Archiver) request(do op) message {
	q := message{op: do, text: r.hold, at: base.Timestamp(r.durable.Load())}
	q.receipts = []Receipt{*r.receipt.Load()}
	return q
}

// warnings returns a function that logs a warning with its cause, unless it has just done so.
func (r *Archiver) warnings(text string) func(why error) {
	var warnedAt time.Time
	return func(why error) {
		if time.Since(warnedAt) > warnEvery {
			warnedAt = time.Now()
			r.Log.Warn(text, "why", why)
		}
	}
}

// copySegment stores the next segment. It keeps trying while no node, or the place, answers.
func (r *Archiver) copySegment(ctx context.Context, nodes *rotation) (caughtUp bool, _ error) {
	warn := r.warnings("the archive is falling behind, and will try again")
	request := r.request(opArchive)
	request.bytes = r.density
	request.yes = r.Archive.refusesSecrets(r.Backup)
	reply, err := nodes.ask(ctx, request, warn)
	if err != nil {
		return false, err
	} else if reply.yes {
		return false, errWouldBePlain
	}
	var s segment
	if err := codec.Decode(reply.data, &s); err != nil {
		return false, err
	}
	if s.cluster != r.cluster {
		return false, fmt.Errorf("this is the archive of cluster %s, and the node is now of cluster %s; %w",
			r.cluster, s.cluster, errBetween(r.cluster, s.cluster))
	}
	ask := func(ctx context.Context, q message) (message, error) { return nodes.ask(ctx, q, warn) }
	for s.through > s.after {
		if err = r.store(ctx, ask, &s); err == nil {
			break
		}
		if ctx.Err() != nil || isFinal(err) {
			return false, cmp.Or(ctx.Err(), err)
		}
		warn(err)
		_ = sleep.For(ctx, time.Second) // the next try notices
	}
	if s.after > request.at {
		r.skippedTo.Store(int64(s.after))
		select {
		case r.skipped <- struct{}{}:
		default:
		}
	}
	if s.through > s.after {
		r.receipt.Store(&s.receipt)
	}
	r.durable.Store(int64(s.through))
	r.density = reply.bytes
	return s.through >= reply.at, nil
}

// store writes a segment, and makes sure that it has gone where the others are. A folder whose disk has been unmounted
// still takes files.
func (r *Archiver) store(ctx context.Context, ask asker, s *segment) error {
	err := r.checkPlace(ctx)
	if err == nil {
		err = r.checkStillContinues(ctx, ask)
	}
	if err == nil {
		r.turn, err = r.Archive.takeTurn(ctx, ask, r.cluster, s.receipt, r.turn)
	}
	if err == nil {
		_, err = r.Archive.putSegment(ctx, s)
	}
	if err != nil {
		return err
	}
	r.storedAt = time.Now().Round(0)
	return r.checkPlace(ctx)
}

// checkStillContinues fails if a copy of the cluster has written to the place without taking a turn.
func (r *Archiver) checkStillContinues(ctx context.Context, ask asker) error {
	if time.Since(r.storedAt).Abs() < idleSegments*r.Every && time.Since(r.checkedAt).Abs() < recheckSegments*r.Every {
		return nil
	}
	// A backup that this user cannot read is no sign of a copy, and must not hold the archive up.
	if err := r.Archive.checkContinues(ctx, ask); isFinal(err) || outOfReach(err) {
		return err
	}
	r.checkedAt = time.Now().Round(0)
	return nil
}

func (r *Archiver) checkPlace(ctx context.Context) error {
	if r.Archive.folder == "" {
		return nil
	}
	hold, err := r.Archive.holdName(ctx)
	if errors.Is(err, errMissing) || err == nil && hold != r.hold {
		return fmt.Errorf("%s no longer has this archive's %s, so its disk may not be mounted", r.Archive.folder, idFile)
	}
	return err
}

func (r *Archiver) keepMovingHold(ctx context.Context) error {
	nodes := r.rotation(*r.nodes.Load())
	defer nodes.close()
	for {
		if err := sleep.For(ctx, r.Every); err != nil {
			return err
		}
		if _, err := nodes.ask(ctx, r.request(opMoveArchive), func(error) {}); err != nil {
			return err
		}
		r.nodes.Store(new(nodes.addresses))
	}
}

// StopArchive has the cluster stop keeping history for the archive in a place.
func StopArchive(ctx context.Context, node *Client, a *Archive) error {
	hold, err := a.holdName(ctx)
	if errors.Is(err, errMissing) {
		return errors.New("there is no archive in that place")
	} else if err != nil {
		return err
	}
	// Only the archived cluster and its copies have a hold of this name, and a copy may have taken another ID.
	if _, err := node.ask(ctx, message{op: opStopArchive, text: hold}); err != nil {
		return err
	}
	archived, err := a.archivedCluster(ctx)
	if err != nil || archived == "" {
		return err
	}
	reached, err := node.ask(ctx, message{op: opDescribe})
	if err == nil && clusterOf(reached.text) != clusterOf(archived) {
		return fmt.Errorf("that place holds the archive of cluster %s, and the node is of cluster %s; give --host a node of the first",
			clusterOf(archived), clusterOf(reached.text))
	}
	return err
}
