package retention

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// An unsafe recovery breaks the history in two. Whoever has read the first part may have commits that the second lacks,
// so no slot, archive or series of backups goes on across it.

// RecoveryKey holds the last kv.Cluster.UnsafeRecoveries that the catalog has been mended for, in decimal. Then comes a
// field for each kv.Cluster.Waiver that it has been mended for. The row is among the cluster's own keys,
// so a backup does not bring it to another cluster.
const RecoveryKey base.Key = "\x02mended"

// Heard is what a node knows of unsafe recoveries. It changes with each.
type Heard struct{ Number, Waiver uint64 }

// HeardOf makes no trip.
func HeardOf(cluster kv.Cluster) Heard { return Heard{cluster.UnsafeRecoveries(), cluster.Waiver()} }

// Mended is the row of RecoveryKey.
type Mended struct {
	number  uint64
	waivers []uint64
}

// ParseMended reads the row of RecoveryKey, which may be nil.
func ParseMended(stored []byte) (m Mended, err error) {
	for f := range row.Fields(stored) {
		if f.Column == 0 {
			m.number, err = strconv.ParseUint(string(f.Bytes), 10, 64)
		} else {
			m.waivers = append(m.waivers, uint64(f.Int))
		}
	}
	return m, err
}

// Row is the inverse of ParseMended.
func (m Mended) Row() []byte {
	stored := row.Append(nil, row.Field{Kind: row.Opaque, Bytes: strconv.AppendUint(nil, m.number, 10)})
	for i, waiver := range m.waivers {
		stored = row.Append(stored, row.Field{Column: row.Column(i + 1), Kind: row.Integer, Int: int64(waiver)})
	}
	return stored
}

// Count rises with every unsafe recovery, and is zero before the first.
func (m Mended) Count() uint64 { return m.number + uint64(len(m.waivers)) }

// History tells the time since the last unsafe recovery from every other, and is zero before the first. Count would not
// do, since a recovery can lose the row with an earlier waiver.
func (m Mended) History() uint64 {
	const numbers, waivers = 1000, 999_999 // so that it stays short enough to read
	history := m.number
	for _, waiver := range m.waivers {
		history += numbers * (1 + waiver%waivers)
	}
	return history
}

// With returns what is mended once all is that a node has heard of.
func (m Mended) With(heard Heard) Mended {
	m.number = max(m.number, heard.Number)
	if heard.Waiver != 0 && !slices.Contains(m.waivers, heard.Waiver) {
		m.waivers = append(slices.Clip(m.waivers), heard.Waiver)
	}
	return m
}

// ErrUnmended is for the moments between an unsafe recovery and the mending of the catalog, which every node tries.
var ErrUnmended = fmt.Errorf("%w: the catalog has yet to be mended after an unsafe recovery", kv.ErrUnavailable)

// Recoveries returns the History of unsafe recoveries as of a transaction's snapshot. It fails with ErrUnmended if the
// node has heard of another.
func Recoveries(ctx context.Context, txn kv.Txn, cluster kv.Cluster) (uint64, error) {
	ops := []kv.Op{{Kind: kv.Get, Key: RecoveryKey}}
	if err := txn.Do(ctx, ops); err != nil {
		return 0, err
	}
	m, err := ParseMended(ops[0].Row)
	if err == nil && m.With(HeardOf(cluster)).Count() > m.Count() {
		err = ErrUnmended
	}
	return m.History(), err
}
