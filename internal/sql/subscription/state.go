package subscription

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
)

// This file is what is stored of a subscription. The catalog has only its name and owner. All else is among the
// cluster's own keys, which no backup has. So a backup holds no password, and a restored cluster cannot reach the slot.

type lsn = pglogrepl.LSN

// keys begins the keys of one subscription.
type keys base.Key

func keysOf(id catalog.ID) keys { return keys(fmt.Sprintf("\x02subscription %d ", id)) }

func (k keys) definition() base.Key { return base.Key(k + "definition") }
func (k keys) epoch() base.Key      { return base.Key(k + "epoch") }
func (k keys) position() base.Key   { return base.Key(k + "position") }
func (k keys) claim() base.Key      { return base.Key(k + "claim") }
func (k keys) errors() base.Key     { return base.Key(k + "errors") }

// kept has the snapshot that a node of some region keeps.
func (k keys) kept(region string) base.Key { return base.Key(k) + "kept " + base.Key(region) }

// copyKeys begins the keys of a table whose copy is unfinished.
type copyKeys base.Key

func (k keys) copies() base.Key { return base.Key(k + "copy ") }

func (k keys) copyOf(table catalog.ID) copyKeys {
	return copyKeys(fmt.Sprintf("%s%d ", string(k.copies()), table))
}

func (k copyKeys) plan() base.Key      { return base.Key(k + "plan") }
func (k copyKeys) lanes() base.Key     { return base.Key(k + "lane ") }
func (k copyKeys) allStamps() base.Key { return base.Key(k + "stamps ") }

// lane has a laneProgress, and stamps the stampSum of that lane's rows.
func (k copyKeys) lane(number int64) base.Key   { return k.lanes() + base.Key(fmt.Sprint(number)) }
func (k copyKeys) stamps(number int64) base.Key { return k.allStamps() + base.Key(fmt.Sprint(number)) }

// copiedRows returns how many rows the copies under a prefix have committed. Only their lanes' keys have any Rows.
func copiedRows(ctx context.Context, txn kv.Txn, prefix base.Key) (sum int64, _ error) {
	lanes, err := readAll[laneProgress](ctx, txn, prefix)
	for _, lane := range lanes {
		sum += lane.Rows
	}
	return sum, err
}

// definition is what the statements have said, and which tables are copied.
type definition struct {
	Connection        string
	Slot              string // empty for NONE
	Publications      []string
	Enabled           bool
	DisableOnError    bool
	SynchronousCommit string
	Skip              lsn // the commit of a transaction to leave out
	Tables            map[catalog.ID]member
	Recoveries        uint64 // what retention.Recoveries said when it was made
}

// member is a local table of a subscription.
type member struct {
	Source tableName
	State  string
	// Since is where the snapshot of its copy ends. It has the transactions that committed below that already.
	Since  lsn
	Marker marker `json:",omitzero"` // follows that snapshot in the source's log
}

// The states of a member, as in pg_subscription_rel. The last is never stored, as it follows from the position.
const (
	stateNew     = "i"
	stateCopying = "d"
	stateCopied  = "s"
	stateReady   = "r"
)

// position is how far the changes are applied.
type position struct {
	System, Slot string // the source's system identifier, and the slot that LSN belongs to
	LSN          lsn    // every transaction that committed below it is applied
	// Partial is the commit of a transaction that is too large for one of ours, of which Changes are applied.
	Partial lsn   `json:",omitempty"`
	Changes int   `json:",omitempty"`
	At      int64 // when the source sent LSN, in microseconds by its own clock

	// These tell whether the source still has all that: see history.go.
	Timeline     int32  `json:",omitempty"`
	Last         mark   `json:",omitzero"`  // the last transaction that had a change, or was a marker
	Publications string `json:",omitempty"` // those of the stream that had Last, and no other change up to LSN
	Marked       lsn    `json:",omitempty"` // the markers up to here have come
	WentBack     bool   `json:",omitempty"` // it has been seen not to, and that may never show again
}

// notePublications completes a position that is new, or that an older release has stored.
func (p *position) notePublications(followed []string) {
	p.Publications = cmp.Or(p.Publications, quotedList(followed))
}

// claim says which node runs the worker. That node writes it every renewEvery. No safety rests on it.
type claim struct {
	Node     base.NodeID
	At       base.Timestamp
	PID      uint32 // zero while the worker waits to try again
	Copying  bool
	Snapshot exported `json:",omitzero"` // of that copy
	Received lsn
	Sent     time.Time // when the source sent its last message
	Heard    time.Time // and when that arrived
}

func (k keys) putClaim(ctx context.Context, txn kv.Txn, c claim) (err error) {
	c.At, err = txn.Snapshot(ctx, 0)
	put(txn, k.claim(), c)
	return err
}

// errorCounts is pg_stat_subscription_stats, and the last error.
type errorCounts struct {
	Apply, Sync int64
	Reset       time.Time
	Last        string
	LastAt      time.Time
}

// slot is a key, and the variable that its row is read into. The variable is left alone if there is no row.
type slot struct {
	key  base.Key
	into any
}

// read reads some keys in one trip.
func read(ctx context.Context, txn kv.Txn, slots ...slot) error {
	ops := make([]kv.Op, len(slots))
	for i, s := range slots {
		ops[i] = kv.Op{Kind: kv.Get, Key: s.key}
	}
	err := txn.Do(ctx, ops)
	for i := 0; i < len(ops) && err == nil; i++ {
		err = decode(ops[i].Row, slots[i].into)
	}
	return err
}

// readAll reads the keys that have a prefix.
func readAll[T any](ctx context.Context, txn kv.Txn, prefix base.Key) ([]T, error) {
	rows, err := kv.ScanAll(ctx, txn, base.Prefix(prefix))
	values := make([]T, len(rows))
	for i := 0; i < len(rows) && err == nil; i++ {
		err = decode(rows[i].Row, &values[i])
	}
	return values, err
}

func decode(stored []byte, into any) error {
	for field := range row.Fields(stored) {
		return json.Unmarshal(field.Bytes, into)
	}
	return nil
}

func put(txn kv.Txn, key base.Key, value any) {
	data, err := json.Marshal(value)
	assert.NoError(err, "encoding the state of a subscription")
	txn.Put(key, row.Append(nil, row.Field{Kind: row.Opaque, Bytes: data}))
}

// nextEpoch fences the worker: once txn has committed, none of the worker's transactions can. It comes first in its
// transaction, whose later reads are then safe from the worker.
func (k keys) nextEpoch(ctx context.Context, txn kv.Txn) (epoch uint64, _ error) {
	ops := []kv.Op{{Kind: kv.Lock, Key: k.epoch()}}
	if err := txn.Do(ctx, ops); err != nil {
		return 0, err
	}
	err := decode(ops[0].Row, &epoch)
	put(txn, k.epoch(), epoch+1)
	return epoch + 1, err
}

var errFenced = errors.New("the subscription has been altered, or another worker has taken it over")

// erase deletes the keys that have a prefix.
func erase(ctx context.Context, txn kv.Txn, prefix base.Key) error {
	const page = 1024
	for span := base.Prefix(prefix); !span.Empty(); {
		rows, rest, err := txn.Scan(ctx, span, page, false)
		if err != nil {
			return err
		}
		for _, r := range rows {
			txn.Put(r.Key, nil)
		}
		span = rest
	}
	return nil
}
