package subscription

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
)

// This file keeps the marks of history.go in force after a change of the subscription's publications. The new stream may
// have other transactions, so the marks are looked for in a stream of the former publications. That works even if those
// have been dropped, since the source decodes its log by its catalog of that time.

// formerMark says that a stream of some publications had no transaction between a mark and a position.
type formerMark struct {
	Last         mark
	Until        lsn
	Publications string
}

// retireMarks is for a change of the publications, of which it takes those that were followed so far.
func (d *definition) retireMarks(at *position, followed []string) {
	names := quotedList(followed)
	if at.Last.Commit != 0 {
		at.Former = formerMark{Last: at.Last, Until: at.LSN, Publications: names}
	}
	at.Last = mark{End: at.LSN}
	for id, m := range d.Tables {
		if m.Last.End != 0 && m.Since > at.LSN {
			m.Former = formerMark{Last: m.Last, Until: m.Since, Publications: names}
		}
		m.Last = mark{}
		d.Tables[id] = m
	}
}

// checkFormerMarks looks for those that the slot can still show, and that no later transaction stands for. It asks on the
// connection that the stream will use, so the source cannot be put back in between.
func (w *worker) checkFormerMarks(ctx context.Context, from source, at position, confirmed lsn) error {
	marks := []formerMark{at.Former}
	for _, m := range w.def.Tables {
		if m.State == stateCopied && !slices.Contains(marks, m.Former) {
			marks = append(marks, m.Former)
		}
	}
	for _, f := range marks {
		if f.Until <= max(confirmed, at.Last.Commit) {
			continue
		}
		if err := from.awaitFreeSlot(ctx, w.def.Slot); err != nil {
			return err
		} else if err := w.lookFor(ctx, f, confirmed); err != nil {
			return err
		} else if err := from.awaitFreeSlot(ctx, w.def.Slot); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) lookFor(ctx context.Context, f formerMark, confirmed lsn) error {
	o := overlapOf(position{Last: f.Last, LSN: f.Until}, confirmed)
	if o.passed {
		return nil
	}
	stream, err := connect(ctx, w.def.Connection, w.meta.Name, true)
	if err != nil {
		return err
	}
	defer stream.close()
	if err := stream.startStream(ctx, w.def.Slot, f.Publications, o.start); err != nil {
		return err
	}
	var wentBack error
	err = stream.peek(ctx, func(data []byte) (enough bool, err error) {
		sent, begin, err := progressOf(data)
		if begin != nil {
			wentBack = o.begin(begin)
		} else {
			wentBack = o.reach(sent)
		}
		return o.passed || wentBack != nil, err
	})
	// The publications may have been changed because the source can no longer decode them beyond the mark.
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.SeverityUnlocalized == "ERROR" && o.awaited.Commit == 0 {
		return nil
	} else if err != nil {
		return sourceError(ctx, "could not receive data from WAL stream", err)
	}
	return wentBack
}

// progressOf returns what a keepalive says has been sent, or the start of a transaction, or neither.
func progressOf(data []byte) (sent lsn, _ *pglogrepl.BeginMessage, _ error) {
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		return keepalive.ServerWALEnd, nil, err
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil || len(record.WALData) == 0 || pglogrepl.MessageType(record.WALData[0]) != pglogrepl.MessageTypeBegin {
		return 0, nil, err
	}
	message, err := pglogrepl.Parse(record.WALData)
	begin, _ := message.(*pglogrepl.BeginMessage)
	return 0, begin, err
}
