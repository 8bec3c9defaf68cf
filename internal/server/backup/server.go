package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/encryption"
	"regionfast/internal/base/priority"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/kv/walltime"
	"regionfast/internal/network/transport"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/feed"
)

const (
	requestTimeout = 30 * time.Second
	// holdLife is how long a hold outlives a command that has died.
	holdLife = 5 * time.Minute
)

// Server is a node's side of backups. It keeps nothing between requests but its pace and its name on receipts.
type Server struct {
	DB        kv.DB
	Cluster   kv.Cluster
	Queueing  func() time.Duration // how long work now waits in the node's shards and links
	Scheduler *priority.Scheduler  // or nil
	WallClock func() time.Time
	Dialer    transport.Dialer
	ClusterID string
	Memory    int64 // the node's budget
	Encrypted bool  // its data folder is
	Log       *slog.Logger
	// Finalized, if not nil, reports whether the cluster could no longer go back to the previous release at the call.
	Finalized func(context.Context) (bool, error)

	pace       priority.Pacer
	issuer     string // see Receipt
	issuerOnce sync.Once
}

// CommandOf returns the operator's command that a request is a part of, or "" if it does not tell.
func CommandOf(body []byte) string {
	first, _ := binary.Uvarint(body)
	switch op(first) {
	case opBegin, opRead, opDivide, opChanges, opCopy:
		return "backup"
	case opClaim, opWrite, opLoad, opFinish:
		return "restore"
	case opBeginArchive, opArchive, opMoveArchive:
		return "archive"
	case opStopArchive:
		return "archive --stop"
	}
	return ""
}

// EndsRestore reports whether a request and its reply have finished the restore of a cluster.
func EndsRestore(request, reply []byte) bool {
	first, _ := binary.Uvarint(request)
	var answer message
	return op(first) == opFinish && codec.Decode(reply, &answer) == nil && answer.problem == ""
}

// Answer is a transport.Answerer, for an operator only.
func (s *Server) Answer(ctx context.Context, body []byte) []byte {
	var request message
	if err := request.borrow(body); err != nil || request.lacksArguments() {
		return codec.Append(nil, &message{problem: codec.ErrMalformed.Error()})
	}
	ctx, cancel := context.WithTimeout(ctx, request.op.timeout())
	defer cancel()
	reply := s.try(ctx, request)
	return reply.encode()
}

func (s *Server) try(ctx context.Context, request message) (reply message) {
	var err error
	if request.cluster != "" && request.cluster != s.ClusterID {
		return message{cluster: s.ClusterID, problem: "the node is of cluster " + s.ClusterID, passing: true}
	} else if request.to != "" {
		return s.passOn(ctx, request)
	} else if request.op.isWork() {
		reply, err = s.work(ctx, request)
	} else {
		err = s.do(ctx, &request, &reply)
	}
	if errors.Is(err, kv.ErrTooOld) {
		err = errors.New("a node has dropped old versions that this backup needs; take it again")
	} else if errors.Is(err, kv.ErrWrongAssumption) { // an earlier copy of the request is still writing those rows
		err = kv.ErrConflict
	}
	if err != nil {
		reply = message{problem: err.Error(), passing: kv.Passing(err) || errors.Is(err, context.Canceled)}
		reply.putBack = errors.Is(err, errPutBack)
	}
	return reply
}

// passOn hands work to another node, which the operator may be unable to reach.
func (s *Server) passOn(ctx context.Context, request message) message {
	other := &Client{dialer: s.Dialer, address: request.to}
	defer other.Close()
	request.to = ""
	request.cluster = s.ClusterID // a node of release 0.1.0 does not look at the dialler's
	reply := other.try(ctx, request)
	reply.cluster = "" // or this node would pass for the stranger
	if reply.passing {
		s.Log.Warn("this node stands in for another in a backup or a restore", "why", reply.problem)
	} else if reply.problem != "" {
		reply.problem = fmt.Sprintf("at %s: %s", other.address, reply.problem)
	}
	return reply
}

func (s *Server) work(ctx context.Context, request message) (message, error) {
	archive, err := Open(ctx, request.place, false)
	if err != nil {
		return message{}, fmt.Errorf("%w; in a direct job every node must be able to", err)
	}
	defer archive.Close()
	if archive.ring, err = encryption.RingOf(request.data); err != nil {
		return message{}, codec.ErrMalformed
	}
	ask := func(ctx context.Context, q message) (message, error) {
		return persist(ctx, func() message { return s.try(ctx, q) })
	}
	return worker{ask, archive, workTime}.do(ctx, request)
}

func (s *Server) do(ctx context.Context, q, reply *message) error {
	var options kv.Options
	if q.op == opRead || q.op == opDivide {
		options = kv.Options{At: q.at, MaxStaleness: 1}
	} else if q.op == opFinish { // it writes the catalog
		options.Guard = s.Cluster.CatalogLease().Change(&kv.Footprint{All: true})
	}
	txn := s.DB.Begin(options)
	defer txn.Rollback()
	var err error
	switch q.op {
	case opBegin:
		if err := s.begin(ctx, txn, reply); err != nil {
			return err
		}
		if err := txn.Commit(ctx); err != nil {
			return err
		}
		if reply.limit, _, err = s.formats(ctx); err != nil {
			return err
		}
		return s.issueReceipt(ctx, q, reply)
	case opReceipt:
		return s.issueReceipt(ctx, q, reply)
	case opAnyEncrypted:
		reply.yes, err = s.anyEncrypted(ctx)
		return err
	case opCheckHistory:
		return s.checkHistory(ctx, q)
	case opHold:
		err = renewHold(ctx, txn, q.at)
	case opRelease:
		retention.Release(txn, holdOf(q.at).Name)
		if q.wall != 0 { // the backup has finished
			putLastTaken(txn, q.wall)
		}
	case opRead:
		return s.read(ctx, txn, q, reply)
	case opDivide:
		reply.spans = cutEvenly(ctx, txn, q.spans[0], q.limit)
		return nil
	case opChanges:
		return s.readChanges(ctx, q, reply)
	case opDescribe:
		reply.nodes = s.liveNodes()
		reply.text, err = s.history(ctx)
		return err
	case opBeginArchive:
		if err := s.beginArchive(ctx, q.text, reply); err != nil {
			return err
		}
		return s.issueReceipt(ctx, q, reply)
	case opArchive:
		return s.nextSegment(ctx, q, reply)
	case opMoveArchive:
		reply.nodes = s.liveNodes()
		_, err = s.moveArchive(ctx, q.text, q.at, q.receipts...)
		return err
	case opStopArchive:
		retention.Release(txn, q.text)
	case opConfirm:
		if err := s.issueReceipt(ctx, q, reply); err != nil {
			return err
		}
		if err := s.confirm(ctx, q.at); err != nil {
			return err
		}
		reply.text, err = s.history(ctx)
		return err
	case opCheck:
		reply.nodes = s.liveNodes()
		reply.limit, reply.bytes = newestFormat, segmentFormat
		if err := s.checkMayRestore(ctx); err != nil {
			return err
		}
		return claim(ctx, txn, q.text)
	case opClaim:
		s.Log.Info("an operator is restoring a backup")
		err = claim(ctx, txn, q.text)
	case opClaimed:
		reply.text, err = claimed(ctx, txn)
		return err
	case opDiscard:
		return s.discard(ctx, txn, q)
	case opSplit:
		return s.Cluster.Split(ctx, starts(q.spans))
	case opUnpin:
		return s.Cluster.Unpin(ctx, starts(q.spans))
	case opHome:
		if err = s.Cluster.SetHome(ctx, q.spans[0], q.text); errors.Is(err, kv.ErrUnknownRegion) {
			reply.text = q.text
			err = nil
		}
		return err
	case opWrite, opFinish:
		err = s.write(ctx, txn, q)
	default:
		err = codec.ErrMalformed
	}
	if err != nil {
		return err
	}
	return txn.Commit(ctx)
}

// recoveredMark is in the name of a cluster that has been through an unsafe recovery, before a number for that.
const recoveredMark = "-recovered-"

// historyName is what backups and segments call their cluster. After an unsafe recovery it counts as another, since
// those from before may have commits that it has lost: changes on top of them would give a state that it never had.
func historyName(cluster string, recoveries uint64) string {
	if recoveries == 0 {
		return cluster
	}
	return fmt.Sprint(cluster, recoveredMark, recoveries)
}

// clusterOf returns the id in a historyName.
func clusterOf(history string) string {
	id, _, _ := strings.Cut(history, recoveredMark)
	return id
}

// history returns the present historyName.
func (s *Server) history(ctx context.Context) (string, error) {
	return kv.View(s.DB, func(txn kv.Txn) (string, error) {
		recoveries, err := retention.Recoveries(ctx, txn, s.Cluster)
		return historyName(s.ClusterID, recoveries), err
	})
}

func (s *Server) liveNodes() (addresses []string) {
	for _, n := range s.Cluster.Nodes() {
		if n.Live {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}

func starts(spans []base.Span) (keys []base.Key) {
	for _, span := range spans {
		keys = append(keys, span.Start)
	}
	return keys
}

// holdOf returns the hold that keeps a backup's versions. It is renewed by writing it again.
func holdOf(at base.Timestamp) retention.Hold {
	return retention.Hold{Name: fmt.Sprint(retention.BackupPrefix, at), At: at, Life: holdLife}
}

func (s *Server) begin(ctx context.Context, txn kv.Txn, reply *message) (err error) {
	addresses := map[base.NodeID]string{}
	for _, n := range s.Cluster.Nodes() {
		addresses[n.ID] = n.Address
	}
	for _, r := range s.Cluster.Ranges() {
		if r.ID == 0 {
			return fmt.Errorf("%w: this node has not heard of every range", kv.ErrUnavailable)
		} else if span := r.Span.Intersect(everything); !span.Empty() {
			reply.ranges = append(reply.ranges, rangeInfo{span, r.Bytes, r.Home, r.Pinned && span == r.Span, addresses[r.Leaseholder]})
		}
	}
	restoring := []kv.Op{{Kind: kv.Get, Key: catalog.RestoreKey}}
	if err := txn.Do(ctx, restoring); err != nil {
		return err
	} else if restoring[0].Row != nil {
		return errors.New("a restore into this cluster has not finished")
	}
	recoveries, err := retention.Recoveries(ctx, txn, s.Cluster)
	if err != nil {
		return err
	}
	reply.text = historyName(s.ClusterID, recoveries)
	if reply.at, err = txn.Snapshot(ctx, 0); err != nil {
		return err
	}
	if schema, err := catalog.ReadForReplay(ctx, txn); err != nil {
		return err
	} else if len(schema.Withheld()) > 0 {
		return fmt.Errorf("%w: a subscription is in the middle of a large transaction", kv.ErrUnavailable)
	}
	timeline, err := walltime.Read(ctx, s.DB, s.Cluster, reply.at, s.WallClock)
	if err != nil {
		return err
	}
	reply.wall = timeline.Wall(reply.at).UnixNano()
	retention.Put(txn, holdOf(reply.at))
	s.Log.Info("an operator is taking a backup")
	return err
}

func (s *Server) read(ctx context.Context, txn kv.FullTxn, q, reply *message) (err error) {
	began, queueing := time.Now(), s.pressure()
	span := q.spans[0].Intersect(base.Span{End: kv.FirstTransientKey})
	rest := span
	if !span.Empty() {
		reply.page, rest, err = readPage(ctx, txn, span, q.limit)
	}
	reply.spans = []base.Span{rest}
	reply.pause = s.pause(began, reply.page.rows, reply.page.size, queueing, q.bytes)
	return err
}

// pressure returns the wait by which a backup paces itself.
func (s *Server) pressure() time.Duration {
	return s.Scheduler.Pressure(max(priority.CoreWait(), s.Queueing()))
}

func (s *Server) readChanges(ctx context.Context, q, reply *message) error {
	began, queueing := time.Now(), s.pressure()
	page, err := s.Cluster.Changes(ctx, kv.ChangeQuery{
		Spans: q.spans, After: q.since, Through: q.at, Mode: kv.NewestChange, MaxBytes: fileBytes / 2,
	})
	if errors.Is(err, kv.ErrTooOld) || q.since > q.at { // time may go back when an operator forces it to restart
		reply.limit = -1
		return nil
	}
	for _, change := range page.Changes {
		if change.Key < kv.FirstTransientKey {
			reply.rows = append(reply.rows, pair{change.Key, change.Row})
		}
	}
	reply.spans = page.Rest
	reply.pause = s.pause(began, len(reply.rows), reply.rows.size(), queueing, q.bytes)
	return err
}

// pause returns how long to rest after a page that was begun at some time. limit is in bytes a second, or zero.
func (s *Server) pause(began time.Time, rows, bytes int, queueing time.Duration, limit int64) time.Duration {
	const tripWeight, idleSpeedUp = 8 << 10, 32
	weight := tripWeight + bytes + rowWeight*rows
	if s.Scheduler.IsIdle() { // there is no need to feel the way up. If payments begin, the pace falls back at once
		weight /= idleSpeedUp
	}
	atLeast := time.Duration(0)
	if limit > 0 {
		atLeast = time.Duration(float64(bytes) / float64(limit) * float64(time.Second))
	}
	return max(s.pace.Pause(began, weight, queueing, atLeast)-time.Since(began), 0)
}

// confirm is called after the last read. Rows are discarded only after their table's drop has committed, so
// if none has by now, every read found what there was.
func (s *Server) confirm(ctx context.Context, at base.Timestamp) error {
	before, err := catalog.NewStore(past{s.DB, at}, nil).Reload(ctx)
	if err != nil {
		return err
	}
	after, err := catalog.NewStore(s.DB, nil).Reload(ctx)
	if err != nil {
		return err
	}
	table, err := s.mayLack(ctx, at, before.Snapshot, after.Snapshot)
	if err != nil {
		return err
	} else if table != nil {
		return fmt.Errorf("the table %q, or an index of it, was dropped, truncated or rewritten meanwhile; take the backup again", table.Name)
	}
	return nil
}

// past is a database as it was.
type past struct {
	kv.DB
	at base.Timestamp
}

func (p past) Begin(kv.Options) kv.FullTxn { return p.DB.Begin(kv.Options{At: p.at}) }

var errNotNew = errors.New("the cluster is not new: a backup can be restored only where no table or role has been made, and no idempotency key used")

var errOvertaken = errors.New("the cluster is not restoring this backup; another run may have taken over")

// claimed returns the claim of an unfinished restore, or "".
func claimed(ctx context.Context, txn kv.Txn) (string, error) {
	ops := []kv.Op{{Kind: kv.Get, Key: catalog.RestoreKey}}
	err := txn.Do(ctx, ops)
	return string(ops[0].Row), err
}

// discard drops rows that an earlier run has restored, of a table that was dropped before this run's moment.
func (s *Server) discard(ctx context.Context, txn kv.Txn, q *message) error {
	held, err := claimed(ctx, txn)
	if err != nil {
		return err
	} else if held != q.text {
		return errOvertaken
	}
	now, _ := txn.Observed()
	return s.Cluster.Discard(ctx, q.spans[0].Intersect(tableKeys), now)
}

// claim reserves a new cluster for restoring a backup.
func claim(ctx context.Context, txn kv.Txn, backup string) error {
	if unclaimed, err := catalog.Unclaimed(ctx, txn); err != nil {
		return err
	} else if !unclaimed {
		return whyNotNew(ctx, txn, backup)
	}
	text, err := claimed(ctx, txn)
	if err != nil {
		return err
	}
	held, wanted := parseClaim(text), parseClaim(backup)
	switch {
	case held.run == wanted.run && held.step >= wanted.step && text != "":
		return nil // the request has been repeated, or held up
	case wanted.step > 0 && (held.run != wanted.run || held.step != wanted.step-1):
		return errOvertaken // which may have written older rows over those of this run's earlier steps
	case text == "":
	case held.sum != wanted.sum:
		return errors.New("the cluster holds part of another backup; finish restoring that, or start a new cluster")
	case held.until > wanted.until:
		return fmt.Errorf("the cluster holds part of a later moment; finish restoring that with --at %s, "+
			"or start a new cluster", formatLSN(held.until))
	default:
		txn.Put(catalog.RestoreKey, []byte(backup))
		return nil
	}
	for rest := tableKeys; !rest.Empty(); {
		rows, after, err := txn.Scan(ctx, rest, 1, false)
		if err != nil {
			return err
		}
		rest = after
		if len(rows) > 0 {
			return errNotNew
		}
	}
	txn.Put(catalog.RestoreKey, []byte(backup))
	txn.Put(catalog.RestoredKey, nil) // an empty backup leaves the cluster new
	return nil
}

// whyNotNew tells the operator of a run that was killed after its last step that there is nothing left to do. It is
// still an error, since the cluster may have been used since.
func whyNotNew(ctx context.Context, txn kv.Txn, backup string) error {
	ops := []kv.Op{{Kind: kv.Get, Key: catalog.RestoredKey}}
	if err := txn.Do(ctx, ops); err != nil {
		return err
	}
	done := parseClaim(string(ops[0].Row))
	if done.sum != parseClaim(backup).sum {
		return errNotNew
	}
	moment := ""
	if done.until != 0 {
		moment = ", up to " + formatLSN(done.until)
	}
	return fmt.Errorf("the cluster is not new: an earlier run has finished restoring this backup into it%s", moment)
}

// write reads the claim, so that a request which was held up cannot write over a cluster that has come into use.
func (s *Server) write(ctx context.Context, txn kv.FullTxn, q *message) error {
	ops := []kv.Op{{Kind: kv.Get, Key: catalog.RestoreKey}, {Kind: kv.Get, Key: catalog.RestoredKey}}
	if err := txn.Do(ctx, ops); err != nil || string(ops[1].Row) == q.text {
		return err
	} else if string(ops[0].Row) != q.text {
		return errOvertaken
	}
	if retention.HeardOf(s.Cluster) != (retention.Heard{}) {
		return errors.New("an unsafe recovery may have lost rows that had been restored; start a new cluster")
	}
	var rows sorted.Builder
	rows.Grow(len(q.rows), q.rows.size())
	for _, p := range q.rows {
		if !everything.Contains(p.key) {
			return fmt.Errorf("the backup has a row with the key %q, which is not the database's", p.key)
		}
		if p.value != nil && q.op == opWrite && tableKeys.Contains(p.key) {
			rows.Add(p.key, p.value, 0)
		} else {
			txn.Put(p.key, p.value)
		}
	}
	if q.op == opFinish {
		txn.Put(catalog.RestoreKey, nil)
		txn.Put(catalog.RestoredKey, []byte(q.text))
		return feed.LoseSlots(ctx, txn) // they would pass over the rows, which had no tables when they were written
	}
	return txn.Ingest(rows.Sort().Block, kv.AnyKeys)
}
