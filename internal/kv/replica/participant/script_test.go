package participant

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/room"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// TestScripts runs the scripts in testdata, on the leader of a range with the keys from "a" up to "m". Each prints the
// commands that are proposed and the replies that are sent. Requests are numbered in order. A transaction is named by
// a number, which is also its age and its lowest timestamp.
//
//	get key=a at=20            lock txn=10 key=a at=20       release txn=10
//	prepare txn=10 key=a       resolve txn=10 at=20          query txn=10 key=a
//	overtake txn=10 key=a urgent
//
// Those send a request. A prepare writes its transaction's name, and with "resent" it may be a second copy. With
// "large" it writes a megabyte. A get with "page" asks for as many short keys as one request may. A resolve at 0 is
// an abort. A lock with exists=a first asks whether that row exists. A request that is "held-up" does not arrive.
// The other commands play the range's leader:
//
//	apply                      all that has been proposed commits
//	lease until=100            the lease ends there; at first, it ends at 1000
//	collect below=100          the GC threshold rises
//	tick for=5s                time passes
//	lose-gateway               the gateway of all the transactions stops answering
//	find-gateway               it answers again
//	deliver request=1          a copy of that request arrives
//	merge                      the range takes in the keys from "f" on, and no locks are passed on
//	elect                      a new leader takes over, with what has been applied
//
// Regenerate the output with -rewrite.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{leaseEnd: 1000, now: time.Hour, versions: versions{}}
		s.state = state.New(&directory.Descriptor{ID: 1, Span: base.Span{Start: "a", End: "m"}})
		s.server = NewServer(s, s.versions)
		s.elect()
		datadriven.RunTest(t, path, s.command)
	})
}

// script is both the Range and the Node of the Participant under test.
type script struct {
	server      *Server
	participant Participant
	state       *state.State
	versions    versions

	now         time.Duration
	leaseEnd    base.Timestamp
	gcThreshold base.Timestamp
	gatewayLost bool
	term        uint64
	sent        []rpc.Request
	proposed    []state.Command // the log after the applied index
	requests    uint64          // how many have been sent
	output      strings.Builder
}

var requestKinds = map[string]rpc.Kind{
	"get": rpc.Get, "lock": rpc.Lock, "release": rpc.Release, "overtake": rpc.Overtake,
	"prepare": rpc.Prepare, "resolve": rpc.Resolve, "query": rpc.QueryTxn,
}

func (s *script) command(t *testing.T, d *datadriven.TestData) string {
	s.output.Reset()
	switch d.Cmd {
	case "apply":
		s.apply()
	case "lease":
		s.leaseEnd = timestampArg(t, d, "until")
		s.participant.Wake()
	case "collect":
		s.gcThreshold = timestampArg(t, d, "below")
	case "tick":
		var passes time.Duration
		d.ScanArgs(t, "for", &passes)
		s.now += passes
		s.participant.Tick()
	case "lose-gateway":
		s.gatewayLost = true
	case "find-gateway":
		s.gatewayLost = false
	case "merge":
		s.state.Descriptor.Generation++
		s.participant.NoteMerge("f")
		s.participant.Start(nil)
	case "deliver":
		var id int
		d.ScanArgs(t, "request", &id)
		s.serve(s.sent[id-1])
	case "elect":
		s.participant.Stop()
		s.elect()
	default:
		s.request(t, d)
	}
	s.server.ResumeWoken()
	return s.output.String()
}

func timestampArg(t *testing.T, d *datadriven.TestData, name string) base.Timestamp {
	var value int64
	d.MaybeScanArgs(t, name, &value)
	return base.Timestamp(value)
}

func (s *script) request(t *testing.T, d *datadriven.TestData) {
	kind, ok := requestKinds[d.Cmd]
	if !ok {
		d.Fatalf(t, "there is no command %q", d.Cmd)
	}
	key := "a"
	d.MaybeScanArgs(t, "key", &key)
	id := base.TxnID{Time: timestampArg(t, d, "txn")}
	item := rpc.Item{Key: base.Key(key)}
	if kind == rpc.Lock || kind == rpc.Prepare {
		item.Mode = rpc.Write
		item.Row = []byte(txnName(id))
	}
	if d.HasArg("deletes") {
		item.Row = nil
	}
	if d.HasArg("large") {
		item.Row = make([]byte, 1<<20)
	}
	s.requests++
	q := rpc.Request{ID: s.requests, Kind: kind, Time: timestampArg(t, d, "at"), Owner: id}
	q.Term = s.term
	q.Generation = s.state.Descriptor.Generation
	if kind != rpc.Get && kind != rpc.Lock {
		q.Txn = id
	}
	q.Items = []rpc.Item{item}
	if d.MaybeScanArgs(t, "exists", &key) {
		q.Items = []rpc.Item{{Key: base.Key(key), Mode: rpc.Exists}, item}
	}
	for i := 1; d.HasArg("page") && i < rpc.MaxPageItems; i++ {
		q.Items = append(q.Items, rpc.Item{Key: item.Key + base.Key([]byte{byte(i >> 8), byte(i)})})
	}
	if d.HasArg("skip-deleting") {
		q.Kind = rpc.Scan
		q.Flags = rpc.NoWait
		q.Footprint = rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Span{Start: "a", End: "e"}}}}
	}
	if d.HasArg("resent") {
		q.Flags = rpc.Resent
	}
	if d.HasArg("urgent") {
		q.Flags = rpc.Urgent
	}
	s.sent = append(s.sent, q)
	if !d.HasArg("held-up") {
		s.serve(q)
	}
}

func (s *script) serve(q rpc.Request) {
	s.participant.Serve(&Request{Request: q, Arrived: s.now})
	if s.output.Len() == 0 && !releasesLocks(q.Kind) {
		s.print("#%d waits", q.ID)
	}
}

func (s *script) elect() {
	s.proposed = nil
	holder := lease.NewHolder(s.now)
	s.term++
	s.participant = New(s.server, s, &holder, s.state, s.term)
	s.participant.Start(nil)
}

func (s *script) apply() {
	committed := s.proposed
	s.proposed = nil
	for _, command := range committed {
		if command.Kind == state.Prepare {
			s.state.Prepare(command.Prepared)
			s.participant.OnPrepared(command.Prepared.Txn)
		} else {
			s.state.Resolve(&command, s.versions)
			s.participant.OnResolved(command.Txn)
		}
	}
}

func (s *script) print(format string, args ...any) { fmt.Fprintf(&s.output, format+"\n", args...) }

func txnName(id base.TxnID) string { return "t" + strconv.Itoa(int(id.Time)) }

func (s *script) Propose(command state.Command) {
	s.proposed = append(s.proposed, command)
	switch {
	case command.Kind == state.Prepare:
		s.print("log: %s prepares at %d", txnName(command.Prepared.Txn), command.Prepared.Time)
	case command.Time == 0:
		s.print("log: %s aborts", txnName(command.Txn))
	default:
		s.print("log: %s commits at %d", txnName(command.Txn), command.Time)
	}
}

var statusNames = map[rpc.Status]string{
	rpc.OK: "ok", rpc.Elsewhere: "not looked at", rpc.Dropped: "dropped, perhaps with an effect",
	rpc.Waiting: "still waits", rpc.Busy: "refused",
}

func (s *script) Reply(_ base.NodeID, reply rpc.Reply) {
	text := fmt.Sprintf("#%d %s", reply.ID, statusNames[reply.Status])
	if reply.Committed {
		text += ", committed"
	}
	if reply.Time != 0 {
		text += fmt.Sprintf(" at %d", reply.Time)
	}
	for _, r := range reply.Rows {
		text += fmt.Sprintf(", row %q", r.Row)
	}
	for _, holder := range reply.Holders {
		text += " for " + txnName(holder)
	}
	s.print("%s", text)
}

func (s *script) AskAfter(owner base.TxnID, _ base.RangeID) {
	s.print("asks whether %s still wants its locks", txnName(owner))
}

func (s *script) AskToGiveWay(owner base.TxnID, _ base.RangeID) {
	s.print("asks %s to give way", txnName(owner))
}

func (s *script) Abandoned(record *state.PreparedTxn, _ bool) {
	s.print("recovers %s", txnName(record.Txn))
}

func (*script) WrittenAt(base.Key, base.TxnID) base.Timestamp { return 0 }

func (s *script) AcknowledgeLater(q *Request)       { s.print("#%d ok", q.ID) }
func (s *script) ProposeSoon(command state.Command) { s.Propose(command) }
func (s *script) Covers(t base.Timestamp) bool      { return t < s.leaseEnd }
func (s *script) GCThreshold() base.Timestamp       { return s.gcThreshold }
func (s *script) Running(base.Process) bool         { return !s.gatewayLost }
func (s *script) Now() time.Duration                { return s.now }
func (s *script) Route(q *Request)                  { s.participant.Serve(q) }

// The scripts do not vary the rest.
func (*script) ScanAside(*Request) bool                       { return false }
func (*script) Paused() bool                                  { return false }
func (*script) NextClosed() base.Timestamp                    { return 0 }
func (*script) ProposeDeferred()                              {}
func (*script) AcksDirectly(base.NodeID) bool                 { return false }
func (*script) Replicated(time.Duration)                      {}
func (*script) Recovered() bool                               { return false }
func (*script) Reshape(*Request)                              {}
func (*script) TickIn(time.Duration)                          {}
func (*script) Attest(rpc.Attestation) (base.Timestamp, bool) { return 0, false }

func (*script) Earliest() base.Timestamp       { return 0 }
func (*script) LockMemory() *locks.Memory      { return nil }
func (*script) Sizes() rpc.SizeLimits          { return 0 }
func (*script) MakeRoom(base.TxnID, int) bool  { return true }
func (*script) ClaimDisk(room.Use, int64) bool { return true }
func (*script) Unsynced() int64                { return 0 }
func (*script) HurrySync()                     {}

// versions is the stored rows: each key's versions, oldest first. The scripts scan only forwards.
type versions map[base.Key][]version

type version struct {
	base.Version
	row []byte
}

func (versions) PutTrail(base.Key, base.Version, string) {}

func (v versions) Put(key base.Key, at base.Version, row []byte) {
	v[key] = append(v[key], version{at, row})
}

func (v versions) Get(key base.Key, at base.Timestamp) ([]byte, base.Version) {
	for _, found := range slices.Backward(v[key]) {
		if found.Time <= at {
			return found.row, found.Version
		}
	}
	return nil, base.Version{}
}

func (versions) Before(base.Key, base.Version) []byte { panic("not scripted") }

func (v versions) Scan(span base.Span, _ row.TableFilter, at base.Timestamp, _ bool, visit locks.Visitor) {
	for _, key := range slices.Sorted(maps.Keys(v)) {
		if stored, version := v.Get(key, at); span.Contains(key) && !visit(key, stored, version) {
			return
		}
	}
}

func (versions) ChangedAfter([]base.Span, row.TableFilter, base.Timestamp) bool {
	panic("not scripted")
}

// A kind that is added to package rpc needs a case in Serve, whose default would stop the node.
func TestEveryKindThatDecodesIsServed(t *testing.T) {
	for kind := range rpc.Kind(math.MaxUint8) {
		sent := rpc.Request{Kind: kind, Time: 2000, Footprint: rpc.Footprint{Items: []rpc.Item{{Key: "a"}}}}
		q := new(Request)
		if codec.Decode(codec.Append(nil, &sent), &q.Request) != nil {
			continue
		}
		s := &script{state: state.New(&directory.Descriptor{Span: base.Everything}), versions: versions{}}
		s.server = NewServer(s, s.versions)
		s.elect()
		s.participant.Serve(q)
	}
}
