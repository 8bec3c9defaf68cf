package subscription

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/sql/sqlerr"
)

// This file writes markers to the source's log, and waits for them in the stream. A marker is a transaction that has only
// a logical message, so the stream of any publications has it. One is written after each snapshot that tables are copied
// from. If the stream passes its place without it, the source has lost it, and may have lost rows of the copy too.
//
// PostgreSQL 13 cannot send a message, but sends its transaction as an empty one. So a marker is known by what the start
// of every transaction carries, and not by its text.

// marker describes such a transaction.
type marker struct {
	Xid              uint32
	From, Before     lsn   // bounds for the place of its commit
	Earliest, Latest int64 // bounds for the time of its commit, in microseconds by the source's clock
}

const sourceClock = "(extract(epoch FROM clock_timestamp())::numeric * 1000000)::int8"

// errStandby is for a source that cannot write a marker.
func errStandby() error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "the publisher is a standby").
		WithDetail("A subscription writes to its publisher's log, to notice if that loses commits which it has copied.").
		WithHint("Subscribe to the primary.")
}

// checkPrimary refuses such a source before anything has been made there.
func (s source) checkPrimary(ctx context.Context) error {
	standby, err := ask[struct{ One int }](ctx, s, "SELECT 1 AS one WHERE pg_is_in_recovery()")
	if err == nil && len(standby) > 0 {
		return errStandby()
	}
	return err
}

// writeMarker returns once the marker is on the source's disk.
func (s source) writeMarker(ctx context.Context) (marker, error) {
	written, err := ask[marker](ctx, s, `
		SELECT pg_logical_emit_message(true, 'regionfast', 'a marker for a subscription') - '0/0' AS "from",
			txid_current() % 4294967296 AS xid, `+sourceClock+` - 1000 AS earliest
		WHERE NOT pg_is_in_recovery()`)
	if err != nil {
		return marker{}, err
	} else if len(written) == 0 {
		return marker{}, errStandby()
	}
	after, err := ask[marker](ctx, s, "SELECT pg_current_wal_flush_lsn() - '0/0' AS before, "+sourceClock+" + 1000 AS latest")
	if err != nil {
		return marker{}, err
	}
	m := written[0]
	m.Before, m.Latest = after[0].Before, after[0].Latest
	return m, nil
}

// markSnapshot writes a marker in the history that the copy's snapshot belongs to.
func (c *copier) markSnapshot(ctx context.Context) (marker, error) {
	writer, err := connect(ctx, c.def.Connection, c.meta.Name, false)
	if err != nil {
		return marker{}, err
	}
	defer writer.close()
	m, err := writer.writeMarker(ctx)
	if err != nil {
		return marker{}, err
	}
	// If the snapshot is alive, the source has not been put back in between. The query differs from that of a keeper of
	// the snapshot, so that pg_stat_activity at the source tells the two apart.
	_, err = c.from.query(ctx, "SELECT true AS marked")
	return m, sourceError(ctx, "could not query the publisher", err)
}

func (m marker) matches(begin *pglogrepl.BeginMessage) bool {
	time := begin.CommitTime.UnixMicro()
	return begin.Xid == m.Xid && m.From <= begin.FinalLSN && m.Earliest <= time && time <= m.Latest
}

// awaitedMarkers is the markers that a stream has yet to show, in the order of the log.
type awaitedMarkers []marker

// markersAfter returns the markers of the copied tables that a position has not passed.
func (d *definition) markersAfter(at position) awaitedMarkers {
	var awaited []marker
	for _, m := range d.Tables {
		if m.State == stateCopied && m.Marker.From > at.Marked && !slices.Contains(awaited, m.Marker) {
			awaited = append(awaited, m.Marker)
		}
	}
	slices.SortFunc(awaited, func(a, b marker) int { return cmp.Compare(a.From, b.From) })
	return awaited
}

// begin takes the start of each transaction. If that is the next marker, it returns the marker's From.
func (a *awaitedMarkers) begin(m *pglogrepl.BeginMessage) (marked lsn, _ error) {
	if err := a.reach(m.FinalLSN); err != nil || len(*a) == 0 || !(*a)[0].matches(m) {
		return 0, err
	}
	marked = (*a)[0].From
	*a = (*a)[1:]
	return marked, nil
}

// reach is told that the source has sent all that committed below a position.
func (a awaitedMarkers) reach(sent lsn) error {
	if len(a) > 0 && sent >= a[0].Before {
		return errWentBack("the marker that a copy left at %s is gone", a[0].From)
	}
	return nil
}
