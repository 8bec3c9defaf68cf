package subscription

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/kv"
)

// This file makes sure that the source still has all that the subscription has taken from it. After a failover, or
// with its folder put back, the source may write other commits at the same positions:
//
//	------ confirmed -- fork ------- the last transaction -- the position      the lost history
//	                      `---------- commits ------------------------->       the new one
//
// A fork shows in the history of the source's timeline, or in a log that is too short. Failing both, it shows in the
// stream, which begins with the last transaction once more, unless the slot has been told of that. A table's copy is
// ahead of the position, so the stream must also have the marker that follows each snapshot (marker.go).

// mark tells a transaction from those of another history. Only its End is set if no more is known.
type mark struct {
	Commit, End lsn
	Time        int64 // of the commit, in microseconds
}

func errWentBack(evidence string, args ...any) error {
	return notNow("the publisher has gone back, and lacks commits that the subscription has (%s): "+
		"drop the subscription, empty its tables, and create it again", fmt.Sprintf(evidence, args...))
}

// connectToSlot makes sure that the slot can go on from a position, and returns what the slot has been told.
func (w *worker) connectToSlot(ctx context.Context, at *position) (_ source, confirmed lsn, _ error) {
	from, err := connect(ctx, w.def.Connection, w.meta.Name, true)
	if err != nil {
		return from, 0, err
	}
	next := *at
	confirmed, err = w.reconcile(ctx, from, &next)
	next.notePublications(w.def.Publications)
	if err == nil && next != *at {
		err = w.storePosition(ctx, next, next.System != at.System)
		*at = next
	}
	if err == nil && at.WentBack {
		err = errWentBack("its log has been too short")
	}
	if err != nil {
		from.close()
	}
	return from, confirmed, err
}

// reconcile fits a position to the source as that is now. It takes a slot that is new to it as it stands.
func (w *worker) reconcile(ctx context.Context, from source, at *position) (confirmed lsn, _ error) {
	system, err := pglogrepl.IdentifySystem(ctx, from.PgConn)
	if err != nil {
		return 0, sourceError(ctx, "could not identify the publisher", err)
	}
	slots, err := ask[struct{ Confirmed uint64 }](ctx, from,
		"SELECT confirmed_flush_lsn - '0/0' AS confirmed FROM pg_replication_slots WHERE slot_name = "+literal(w.def.Slot))
	if err != nil {
		return 0, err
	} else if len(slots) == 0 {
		return 0, notNow("replication slot %q does not exist on the publisher", w.def.Slot)
	}
	confirmed = lsn(slots[0].Confirmed)
	switch {
	case at.Slot != w.def.Slot && (at.System != system.SystemID || at.LSN < confirmed):
		*at = startOf(system, w.def.Slot, confirmed)
		return confirmed, nil
	case at.System != system.SystemID:
		return 0, notNow("the publisher is system %s, and the subscription has followed system %s",
			system.SystemID, at.System)
	case at.Timeline == 0: // 5e2a1ea6 has stored it
		at.Timeline = system.Timeline
		at.Last = mark{End: at.LSN}
	}
	at.Slot = w.def.Slot
	shared, err := from.endOfTimeline(ctx, system, at.Timeline)
	if err != nil {
		return 0, err
	}
	switch taken := max(at.Last.End, w.def.copiedUpTo()); {
	case shared >= taken: // any log that is lost had nothing for the subscription
		at.Timeline = system.Timeline
		at.LSN = min(at.LSN, shared)
	case at.Timeline != system.Timeline:
		return 0, errWentBack("its timeline %d does not have timeline %d up to %s", system.Timeline, at.Timeline, taken)
	case at.Last.Commit != 0 && at.Last.End == taken: // the stream will go on showing it, unless the right server returns
		return 0, errWentBack("its log ends at %s, before %s", shared, taken)
	default:
		at.WentBack = true
	}
	if confirmed > at.LSN {
		return 0, notNow("replication slot %q has moved on to %s, so the changes since %s are lost to the subscription",
			w.def.Slot, confirmed, at.LSN)
	}
	return confirmed, nil
}

func startOf(system pglogrepl.IdentifySystemResult, slot string, start lsn) position {
	return position{
		System: system.SystemID, Timeline: system.Timeline, Slot: slot, LSN: start, Last: mark{End: start}, Marked: start,
	}
}

// storePosition also forgets where the tables' copies end, if the position is in another system's log.
func (w *worker) storePosition(ctx context.Context, at position, isOther bool) error {
	forget := func(d *definition) {
		for id, m := range d.Tables {
			m.Since, m.Marker = 0, marker{}
			d.Tables[id] = m
		}
	}
	return w.update(ctx, func(txn kv.Txn) error {
		put(txn, w.keys.position(), at)
		if !isOther {
			return nil
		}
		forget(&w.def)
		return w.editDefinition(ctx, txn, forget)
	})
}

// copiedUpTo returns the end of the latest snapshot from which a table has been copied, or its marker.
func (d *definition) copiedUpTo() (end lsn) {
	for _, m := range d.Tables {
		if m.State == stateCopied {
			end = max(end, m.Since, m.Marker.From)
		}
	}
	return end
}

// endOfTimeline returns how far the source's log is that of some timeline, or zero if it does not come from that.
func (s source) endOfTimeline(ctx context.Context, now pglogrepl.IdentifySystemResult, timeline int32) (lsn, error) {
	if timeline == now.Timeline {
		return now.XLogPos, nil
	} else if timeline > now.Timeline {
		return 0, nil
	}
	history, err := pglogrepl.TimelineHistory(ctx, s.PgConn, now.Timeline)
	for line := range strings.Lines(string(history.Content)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == fmt.Sprint(timeline) {
			return pglogrepl.ParseLSN(fields[1])
		}
	}
	return 0, sourceError(ctx, "could not read the publisher's timeline history", err)
}

// overlap checks the part of a stream that lies before the position.
type overlap struct {
	start, end lsn
	awaited    mark // the one transaction that belongs there, until it has come
	stranger   lsn  // the commit of the open transaction, if that does not belong there unless it is empty
	passed     bool
}

func overlapOf(at position, confirmed lsn) *overlap {
	if at.Last.Commit != 0 && at.Last.Commit >= confirmed {
		return &overlap{start: at.Last.Commit, end: at.LSN, awaited: at.Last}
	}
	start := max(confirmed, at.Last.End)
	return &overlap{start: start, end: at.LSN, passed: start >= at.LSN}
}

// checkFormerOverlap checks an overlap under the publications that the position was read with, as the present ones have
// other transactions. The source decodes by its catalog of that time, so the publications may have been dropped since.
// It asks on the connection that the stream will use, so the source cannot be put back in between.
func (s source) checkFormerOverlap(ctx context.Context, at position, o *overlap) error {
	if o.passed {
		return nil
	}
	options := list(s.pluginOptions(at.Publications), func(o [2]string) string { return literal(o[0]) + ", " + literal(o[1]) })
	// A message begins with a letter for its kind. That of a transaction's start goes on with the place of the commit.
	transactions, err := ask[struct {
		Begin   []byte
		Changes bool
	}](ctx, s, fmt.Sprintf(`
		SELECT encode(decode(max(encode(data, 'hex')) FILTER (WHERE kind = 'B'), 'hex'), 'base64') AS begin,
			bool_or(kind IN ('I', 'U', 'D', 'T')) AS changes
		FROM pg_logical_slot_peek_binary_changes(%s, '%s', NULL, %s), substr(data, 1, 1) kind
		GROUP BY xid::text HAVING bool_or(kind = 'B' AND substr(data, 2, 8) >= int8send(%d::int8)) ORDER BY max(lsn)`,
		literal(at.Slot), o.end, options, uint64(o.start)))
	if err != nil {
		return err
	}
	for _, t := range transactions {
		var begin pglogrepl.BeginMessage
		if err := begin.Decode(t.Begin[1:]); err != nil {
			return err
		} else if err := o.begin(&begin); err != nil {
			return err
		} else if err := o.change(); err != nil && t.Changes {
			return err
		}
	}
	return o.reach(o.end)
}

// begin takes the start of each transaction.
func (o *overlap) begin(m *pglogrepl.BeginMessage) error {
	o.stranger = 0
	switch {
	case m.FinalLSN < o.start:
	case m.FinalLSN >= o.end:
		return o.reach(m.FinalLSN)
	case m.FinalLSN == o.awaited.Commit && m.CommitTime.UnixMicro() == o.awaited.Time:
		o.awaited = mark{}
	default:
		o.stranger = m.FinalLSN
	}
	return nil
}

// change is told that the transaction which began last has a change.
func (o *overlap) change() error {
	if o.stranger != 0 {
		return errWentBack("it has a commit at %s that it did not have before", o.stranger)
	}
	return nil
}

// reach is told that the source has sent all that committed below a position.
func (o *overlap) reach(sent lsn) error {
	if o.awaited.Commit != 0 && sent >= o.awaited.End {
		return errWentBack("its commit at %s is gone", o.awaited.Commit)
	}
	o.passed = o.passed || sent >= o.end
	return nil
}
