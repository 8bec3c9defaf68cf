package monitor

import (
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/placing"
	"regionfast/internal/sql/types"
)

// This file is regionfast.lock_waits, which says after the event who held a lock that others waited long for.

func init() {
	side := func(prefix string) []types.Field {
		return []types.Field{
			{Name: prefix + "pid", Type: types.Int4}, {Name: prefix + "node_id", Type: types.Int8},
			{Name: prefix + "usename", Type: types.Name}, {Name: prefix + "application_name", Type: types.Text},
			{Name: prefix + "client_addr", Type: types.Inet}, {Name: prefix + "xact_start", Type: types.Timestamptz},
			{Name: prefix + "state", Type: types.Text}, {Name: prefix + "query", Type: types.Text},
		}
	}
	catalog.RegisterVirtual(catalog.RegionfastSchema, catalog.RegionfastSchema+44, "lock_waits", slices.Concat(
		[]types.Field{
			{Name: "began", Type: types.Timestamptz}, {Name: "waited_ms", Type: types.Int8},
			{Name: "relation", Type: types.Oid}, {Name: "row_key", Type: types.Text},
		}, side(""), side("blocker_"),
	), longWaitRows)
}

// LongWait is one session's wait for a lock of one transaction.
type LongWait struct {
	Key             []byte
	Catalog         base.Timestamp // the version that the node had when it noted the wait
	Began           time.Time
	Waited          time.Duration // so far
	Holder          base.TxnID
	Waiter, Blocker Activity // as they were when the wait was found long; only the Node if it is no session's
}

// Party names a session by its own id, or else by its transaction's.
type Party struct {
	PID uint32
	Txn base.TxnID
}

// A history has at most 4,000 statements of 1,024 characters. A transaction that has stopped thousands of payments
// takes only a few places, so that it does not push out the waits that led to it.
const (
	maxLongWaits         = 2000
	maxLongWaitsOfHolder = 20
)

// WaitHistory is the last long waits on a node. It is safe for concurrent use.
type WaitHistory struct {
	mu       sync.Mutex
	waits    []*LongWait // the oldest first
	ofHolder map[base.TxnID]int
}

// Add keeps a wait, unless its holder has many already. From then on, only Extend may change it.
func (h *WaitHistory) Add(w *LongWait) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ofHolder == nil {
		h.ofHolder = map[base.TxnID]int{}
	} else if h.ofHolder[w.Holder] == maxLongWaitsOfHolder {
		return
	}
	h.ofHolder[w.Holder]++
	h.waits = append(h.waits, w)
	if len(h.waits) > maxLongWaits {
		oldest := h.waits[0].Holder
		h.ofHolder[oldest]--
		if h.ofHolder[oldest] == 0 {
			delete(h.ofHolder, oldest)
		}
		h.waits = h.waits[1:]
	}
}

// Extend notes that a wait still lasts.
func (h *WaitHistory) Extend(w *LongWait, waited time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	w.Waited = waited
}

// All returns the waits, the oldest first.
func (h *WaitHistory) All() (all []LongWait) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, w := range h.waits {
		all = append(all, *w)
	}
	return all
}

func longWaitRows(env *types.Env, emit func([]types.Value) error) error {
	v := viewerOf(env)
	snapshot := v.pin.Snapshot().Unnoted()
	for _, report := range v.Survey(TopicLongWaits) {
		for _, w := range report.LongWaits {
			relation, key := types.Null, types.Null
			if t := placing.TableOfKey(snapshot, base.Key(w.Key)); t != nil {
				relation = types.NewInt(int64(t.ID))
				if access.SeesOldKeys(snapshot, v.env.Role(), v.env.Database(), t, w.Catalog) {
					key = types.NewString(placing.ShowKey(env, t, base.Key(w.Key)))
				}
			}
			wait := []types.Value{timeOrNull(w.Began), types.NewInt(w.Waited.Milliseconds()), relation, key}
			if err := emit(slices.Concat(wait, v.sideOfWait(w.Waiter), v.sideOfWait(w.Blocker))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *Viewer) sideOfWait(a Activity) []types.Value {
	if a.PID != 0 && !v.maySee(a.Role) {
		a = a.withoutPrivateFields()
	}
	return []types.Value{
		types.IntOrNull(int64(a.PID)), types.NewInt(int64(a.Node)), types.TextOrNull(a.User), types.TextOrNull(a.Application),
		InetOf(a.Client), timeOrNull(a.Began), types.TextOrNull(a.State), types.TextOrNull(a.Query),
	}
}
