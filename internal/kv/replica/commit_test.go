package replica

// The safety rules of a range as a participant in commits. Package check/lint lists them.

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

var (
	firstTxn  = txnAt(stillTime)
	secondTxn = txnAt(stillTime + 1)
	// soon is a timestamp that is in the lease, but not yet past.
	soon = stillTime.Add(time.Second)
)

func prepareOf(id base.TxnID, keys ...base.Key) rpc.Request {
	return rpc.Request{Kind: rpc.Prepare, Txn: id, Owner: id, Footprint: writeOf(keys...)}
}

func inquiryOf(id base.TxnID, key base.Key) rpc.Request {
	return rpc.Request{Kind: rpc.QueryTxn, Txn: id, Footprint: writeOf(key).Outline()}
}

func outcomeOf(id base.TxnID, at base.Timestamp, key base.Key) rpc.Request {
	return rpc.Request{Kind: rpc.Resolve, Txn: id, Time: at, Footprint: writeOf(key).Outline()}
}

func getOf(key base.Key, at base.Timestamp) rpc.Request {
	return rpc.Request{Kind: rpc.Get, Time: at, Footprint: writeOf(key).Outline()}
}

func spanOf(span base.Span) rpc.Footprint {
	return rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: span}}}
}

func accepted(reply *rpc.Reply) bool { return reply != nil && reply.Status == rpc.OK }

func TestNothingIsSaidOfAPrepareUntilItIsApplied(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.ask(prepareOf(firstTxn, "a"))
	if w.answerTo(w.ask(inquiryOf(firstTxn, "a"))) != nil {
		t.Error("recovery would commit a transaction whose record the next leader may lack")
	}
}

func TestAnInquiryWithoutARecordRefusesThePrepareDurably(t *testing.T) {
	w := newStill(t)
	w.serving()
	inquiry := w.ask(inquiryOf(firstTxn, "a"))
	if w.answerTo(inquiry) != nil {
		t.Fatal("it reports an abort that the next leader would not know of")
	}
	w.replicateAll()
	if reply := w.call(prepareOf(firstTxn, "a")); reply == nil || reply.Status != rpc.Busy {
		t.Error("the gateway would commit what recovery has aborted")
	}
}

// After a merge one range stands for two participants, of which only the left has prepared.
func TestARecordDoesNotAnswerForOtherKeys(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.mustPrepare(firstTxn, writeOf("a"))
	if accepted(w.call(inquiryOf(firstTxn, "z"))) {
		t.Error("half of the transaction would commit")
	}
}

func TestAPrepareThatMayBeLoggedIsNotCalledUndelivered(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	prepare := w.ask(prepareOf(firstTxn, "a"))
	l.r.raft.StepDown()
	if status := w.answerTo(prepare).Status; status != rpc.Dropped {
		t.Errorf("on status %d its gateway may report a failure, and the entry may yet commit", status)
	}
}

func TestACommitIsAcknowledgedOnlyOnceItIsApplied(t *testing.T) {
	w := newStill(t)
	w.serving()
	at := w.mustPrepare(firstTxn, writeOf("a"))
	if w.answerTo(w.ask(outcomeOf(firstTxn, at, "a"))) != nil {
		t.Error("the other ranges would forget the commit, and the next leader here would abort it")
	}
}

func TestALeaderWithoutTheRecordDoesNotAcknowledgeItsCommit(t *testing.T) {
	w := newStill(t)
	w.serving()
	if accepted(w.call(outcomeOf(firstTxn, soon, "a"))) {
		t.Error("it has been deposed, and the other ranges would forget what its successor still needs")
	}
}

// A deposed leader still has the record of a transaction that has committed, and been forgotten everywhere else.
func TestARecoveredAbortCountsOnlyFromTheLog(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.mustPrepare(firstTxn, writeOf("a"))
	abort := outcomeOf(firstTxn, 0, "a")
	abort.Flags = rpc.Recovered
	w.ask(abort)
	if w.answerTo(w.ask(getOf("a", soon))) != nil {
		t.Error("a read misses the commit")
	}
}

func TestAnOutcomeIsLoggedBeforeThePrepareThatReliesOnIt(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	w.mustPrepare(firstTxn, writeOf("a"))
	w.ask(outcomeOf(firstTxn, 0, "a"))
	w.ask(prepareOf(secondTxn, "a"))
	w.sync()
	w.acknowledge(1, l.r.raft.LastProposed())
	if records := l.state.Records.IDs(); len(records) != 1 || records[0] != secondTxn {
		t.Errorf("the next leader would find the records %v on one row", records)
	}
}

func TestTheFirstOutcomeStands(t *testing.T) {
	s := state.New(&directory.Descriptor{})
	s.Resolve(&state.Command{Txn: firstTxn, Time: soon}, nil)
	s.Resolve(&state.Command{Txn: firstTxn}, nil)
	if s.Outcomes.Get(firstTxn) != soon {
		t.Error("a late abort has replaced a commit")
	}
}

func TestAnOutcomeIsKeptUntilItsAttemptIsFinished(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.commit(firstTxn, "a")
	w.cfg.Finished = func(base.TxnID, base.Timestamp) bool { return false }
	w.moveClock(time.Minute)
	w.checkpoint()
	w.jobs.Run(w.loop.Now, 0, w.visit)
	if reply := w.call(inquiryOf(firstTxn, "a")); !reply.Committed {
		t.Error("another participant's recovery would abort its share")
	}
}

func TestAReadWaitsForARecordThatWentBelowAnother(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.mustPrepare(firstTxn, writeOf("a"))
	w.ask(outcomeOf(firstTxn, stillTime+10, "a"))
	w.mustPrepare(txnAt(soon), rpc.Footprint{Items: []rpc.Item{{Key: "a", Mode: rpc.Exists}}})
	at := w.mustPrepare(secondTxn, writeOf("a"))
	if at >= soon {
		t.Fatalf("the record is %v above one that it does not conflict with", at.Sub(soon))
	}
	if reply := w.call(getOf("a", at)); accepted(reply) {
		t.Errorf("a read passed an undecided write: %+v", reply)
	}
}

func TestARecordCountsAsServed(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	if at := w.mustPrepare(txnAt(soon), writeOf("a")); l.lease.MaxServed() < at {
		t.Error("the lease could be handed over before the record's timestamp is past")
	}
}

func TestABarrierWaitsForAnExactRecordThatLiesAhead(t *testing.T) {
	w := newStill(t)
	w.serving()
	exact := prepareOf(firstTxn, "a")
	exact.Time = soon
	if reply := w.call(exact); !accepted(reply) {
		t.Fatalf("the prepare has the answer %+v", reply)
	}
	table := rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Span{Start: "a", End: "b"}}}}
	barrier := w.ask(rpc.Request{Kind: rpc.RaiseBarrier, Time: stillTime, Footprint: table})
	w.replicateAll()
	if w.answerTo(barrier) != nil {
		t.Fatal("an index would be filled at a snapshot that lacks a row which was written without its entry")
	}
	w.call(outcomeOf(firstTxn, soon, "a"))
	if reply := w.answerTo(barrier); !accepted(reply) {
		t.Errorf("after the outcome, the barrier has the answer %+v", reply)
	}
}

func TestANewLeadersRecordsFollowThoseThatItInherits(t *testing.T) {
	w := newStill(t)
	w.initial = state.New(w.descriptor)
	w.initial.Prepare(&state.PreparedTxn{Txn: firstTxn, Time: soon, Footprint: writeOf("a")})
	w.serving()
	if w.mustPrepare(secondTxn, writeOf("b")) <= soon {
		t.Error("a record went below one that the leader has inherited")
	}
}

func TestAPrepareIsNotJudgedOnCollectedVersions(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.store.storage.GC.RaiseThreshold(100)
	prepare := prepareOf(firstTxn, "a")
	prepare.Items[0].ReadAt = 50
	if accepted(w.call(prepare)) {
		t.Error("the row that it read may have been deleted since, and the deletion collected")
	}
}

func TestASweptRangeTakesNoRecordBelowTheSweep(t *testing.T) {
	w := newStill(t)
	w.serving()
	sweep := rpc.Request{Kind: rpc.CollectOutcomes, Time: soon, Footprint: spanOf(base.Everything)}
	if !accepted(w.call(sweep)) || w.mustPrepare(firstTxn, writeOf("a")) <= soon {
		t.Error("that transaction's outcome could be dropped while this range still needs it")
	}
	sweep.Time = stillTime.Add(2 * stillNow)
	w.call(outcomeOf(firstTxn, 0, "a"))
	if w.call(sweep) != nil {
		t.Error("it speaks for a time at which another leader may prepare")
	}
}

func TestNoReadPassesASchemaChangeThatIsCommitting(t *testing.T) {
	w := newStill(t)
	w.serving()
	fence := spanOf(base.Everything)
	fence.SpanItems[0].Barrier = true
	at := w.mustPrepare(firstTxn, fence)
	read := getOf("a", soon)
	read.Catalog = 1
	id := w.ask(read)
	if w.answerTo(id) != nil {
		t.Fatal("a read with the old schema is answered above the change")
	}
	w.call(rpc.Request{Kind: rpc.Resolve, Txn: firstTxn, Time: at, Footprint: fence.Outline()})
	if fence := w.replicas[1].state.SchemaBarrier; fence != at {
		t.Errorf("the next leader's fence would be %d", fence)
	}
}

func TestALeaderServesOnlyItsOwnKeys(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	w.serving()
	if accepted(w.call(getOf("z", soon))) {
		t.Error("it reads rows that have split off")
	}
}

func (w *still) toldGateway() bool {
	w.sync()
	w.flush()
	for _, reply := range w.replies {
		if reply.Status == rpc.Stored {
			return true
		}
	}
	return false
}

// An entry on a majority can still be overwritten, if the later leader that spread it commits none of its own.
func TestAGatewayIsNotToldOfAnEarlierTermsEntry(t *testing.T) {
	for _, leaderTerm := range []uint64{2, 3} {
		w := newStill(t)
		w.start()
		command := &state.Command{Kind: state.Prepare, AckTo: 3, Prepared: &state.PreparedTxn{Footprint: writeOf("a")}}
		w.hearRaft(1, raftpb.Message{
			Type: raftpb.MsgApp, Term: leaderTerm, Index: state.FirstIndex, LogTerm: state.FirstTerm,
			Entries: []raftpb.Entry{{Term: 2, Index: state.FirstIndex + 1, Data: codec.Append(nil, command)}},
		})
		if told := w.toldGateway(); told != (leaderTerm == 2) {
			t.Errorf("an entry of term 2 comes in term %d, and told is %t", leaderTerm, told)
		}
	}
}

// The gateway counts a majority of one list of voters, which is not a quorum while the voters change.
func TestAGatewayCountsNoVotersWhileTheyChange(t *testing.T) {
	for name, change := range map[string]func(*still, *leader){
		"no change": func(*still, *leader) {},
		"a joint configuration": func(w *still, _ *leader) {
			w.descriptor.Replicas[0].Role = directory.Outgoing
		},
		"a change that is proposed": func(w *still, l *leader) { l.shape.ProposeDescriptor(state.Describe, w.descriptor.Next()) },
	} {
		w := newStill(t)
		l := w.serving()
		w.placeGatewayElsewhere()
		change(w, l)
		w.ask(prepareOf(firstTxn, "a"))
		if told := w.toldGateway(); told != (name == "no change") {
			t.Errorf("with %s, told is %t", name, told)
		}
	}
}

// inheritances is the ways in which a range comes by the keys from "m" on, and with them by some state.
var inheritances = map[string]func(from *state.State, d *directory.Descriptor) *state.State{
	"a split": func(from *state.State, d *directory.Descriptor) *state.State {
		left := &directory.Descriptor{ID: 9, Span: base.Span{End: "m"}}
		d.Span.Start = "m"
		return from.Split(&state.Command{Time: from.InheritedMaxServed, Descriptors: []*directory.Descriptor{left, d}})[0]
	},
	"a merge": func(from *state.State, d *directory.Descriptor) *state.State {
		left := state.New(d)
		left.Merge(&state.Command{Descriptors: []*directory.Descriptor{d}, MergePayload: &state.MergePayload{State: from}})
		return left
	},
}

// afterInheriting runs a check on the leader of a range that has got its state in each of those ways.
func afterInheriting(t *testing.T, from state.State, check func(*still) (harm string)) {
	for way, inherit := range inheritances {
		w := newStill(t)
		w.initial = inherit(new(from), w.descriptor)
		w.serving()
		if harm := check(w); harm != "" {
			t.Errorf("after %s %s", way, harm)
		}
	}
}

func refusesALatePrepare(w *still) string {
	if accepted(w.call(prepareOf(firstTxn, "z"))) {
		return "a late prepare revives an attempt that recovery has aborted"
	}
	return ""
}

func TestTheFloorIsInherited(t *testing.T) {
	afterInheriting(t, state.State{OutcomeGCThreshold: firstTxn.Time}, refusesALatePrepare)
}

func TestOutcomesAreInherited(t *testing.T) {
	var from state.State
	from.Outcomes.Set(firstTxn, 0)
	afterInheriting(t, from, refusesALatePrepare)
}

func TestTheFenceIsInherited(t *testing.T) {
	afterInheriting(t, state.State{SchemaBarrier: 100}, func(w *still) string {
		prepare := prepareOf(firstTxn, "z")
		prepare.Catalog = 99
		if accepted(w.call(prepare)) {
			return "a write that was planned with an old schema is accepted"
		}
		return ""
	})
}

func TestWhatWasServedIsInherited(t *testing.T) {
	afterInheriting(t, state.State{InheritedMaxServed: soon}, func(w *still) string {
		if w.mustPrepare(firstTxn, writeOf("z")) <= soon {
			return "a write lands below a read"
		}
		return ""
	})
}

func TestADiscardIsInherited(t *testing.T) {
	afterInheriting(t, state.State{Discarded: 7}, func(w *still) string {
		if w.replicas[1].state.Discarded != 7 {
			return "a snapshot would leave discarded rows with a replica that missed the discard"
		}
		return ""
	})
}

func TestASplitSharesOutTheRecords(t *testing.T) {
	w := newStill(t)
	parent := new(state.State)
	parent.Prepare(&state.PreparedTxn{Txn: firstTxn, Time: stillTime, Footprint: writeOf("a", "z")})
	w.initial = inheritances["a split"](parent, w.descriptor)
	w.serving()
	if w.call(getOf("z", soon)) != nil {
		t.Error("a read passes a write that may have committed")
	}
}

// Followers have answered reads up to the closed timestamp, which an idle leader's own reads are far below.
func TestAFrozenRangePassesOnItsClosedTimestamp(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.Start = "m"
	l := w.serving()
	w.moveClock(time.Minute)
	w.sendUpdates()
	w.loop.Now += 2 * DefaultLimits.MergeAfter
	l.tickLease()
	l.shape.TakeAgreement(&directory.Descriptor{ID: 9, Neighbour: 1, Span: base.Span{End: "m"}})
	l.shape.TickMerge()
	w.replicateAll()
	if l.state.Into == nil || l.state.InheritedMaxServed < w.closing.nextClosed {
		t.Errorf("it is frozen for %v, and the left range may write from %d on", l.state.Into, l.state.InheritedMaxServed)
	}
}

func TestABequestForAnEarlierGenerationIsIgnored(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	l := w.serving()
	right := state.New(&directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}})
	right.Into = &directory.Descriptor{ID: 1, Generation: w.descriptor.Generation - 1}
	l.shape.Inherit(&state.MergePayload{State: right, Rows: []byte{}})
	if l.r.raft.LastProposed() > l.state.Applied {
		t.Error("it takes in a range that has thawed, and may have been written since")
	}
}

func TestMergedRowsAreNotReadBelowTheirHorizon(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	l := w.serving()
	right := state.New(&directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}})
	right.Into = w.descriptor
	l.shape.Inherit(&state.MergePayload{State: right, Rows: w.exported(right.Descriptor.Span), GCThreshold: 100})
	w.replicateAll()
	if status := w.call(getOf("z", 99)).Status; status != rpc.TooOld {
		t.Errorf("a read of versions that the other range had collected has status %d", status)
	}
}
