package subscription

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
)

// This file finds the last transaction that a copy's snapshot has. A copy is ahead of the position, so nothing else would
// show that the source has lost some of its rows: see history.go. The slot is read for that, and is told nothing.

// slotPatience is how long a reader that has gone may still hold the slot. It is above the wal_sender_timeout that we ask for.
const slotPatience = 15 * time.Second

// lastBeforeSnapshot returns the last transaction that the stream will have before the snapshot. If there is none, the
// mark has only the position.
func (c *copier) lastBeforeSnapshot(ctx context.Context) (mark, error) {
	var at position
	err := c.update(ctx, func(txn kv.Txn) error { return read(ctx, txn, slot{c.keys.position(), &at}) })
	if err != nil {
		return mark{}, err
	} else if err := c.awaitFreeSlot(ctx); err != nil {
		return mark{}, err
	}
	stream, err := connect(ctx, c.def.Connection, c.meta.Name, true)
	if err != nil {
		return mark{}, err
	}
	last := mark{End: at.LSN}
	if err = stream.startStream(ctx, c.def.Slot, quotedList(c.def.Publications), at.LSN); err == nil {
		take := func(data []byte) (bool, error) { return last.take(data, c.snapshot.Since) }
		err = sourceError(ctx, "could not receive data from WAL stream", stream.peek(ctx, take))
	}
	stream.close()
	if err != nil {
		return mark{}, err
	}
	return last, c.awaitFreeSlot(ctx)
}

// awaitFreeSlot asks in the snapshot's transaction. So it also shows that the source has not been restarted since.
func (c *copier) awaitFreeSlot(ctx context.Context) error {
	return c.from.thenUnlock(ctx, func() error { return c.from.awaitFreeSlot(ctx, c.def.Slot) })
}

func (s source) awaitFreeSlot(ctx context.Context, slot string) error {
	query := "SELECT slot_name FROM pg_replication_slots WHERE active AND slot_name = " + literal(slot)
	for began := time.Now(); ; {
		held, err := ask[struct{}](ctx, s, query)
		if err != nil || len(held) == 0 || time.Since(began) > slotPatience { // the source then says who has it
			return err
		} else if err := sleep.For(ctx, confirmEvery/5); err != nil {
			return err
		}
	}
}

// peek gives a stream's messages to a function until that has had enough. It tells the slot nothing.
func (s source) peek(ctx context.Context, take func(data []byte) (enough bool, _ error)) error {
	var asked time.Time
	for heard := time.Now(); ctx.Err() == nil; {
		if time.Since(asked) >= confirmEvery {
			asked = time.Now()
			if err := s.sendStatus(ctx, pglogrepl.StandbyStatusUpdate{ReplyRequested: true}); err != nil {
				return err
			}
		}
		message, err := s.ReceiveMessage(context.Background()) // sendStatus has set a deadline
		switch m := message.(type) {
		case *pgproto3.CopyData:
			heard = time.Now()
			if enough, err := take(m.Data); enough || err != nil {
				return err
			}
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = errStreamEnded
		}
		if err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || time.Since(heard) > sourceTimeout) {
			return err
		}
	}
	return ctx.Err()
}

// take looks at one message, and reports whether all that committed below end has come.
func (k *mark) take(data []byte, end lsn) (reached bool, _ error) {
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		return keepalive.ServerWALEnd >= end && k.End > k.Commit, err
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil || len(record.WALData) == 0 {
		return false, err
	}
	if kind := pglogrepl.MessageType(record.WALData[0]); kind != pglogrepl.MessageTypeBegin && kind != pglogrepl.MessageTypeCommit {
		return false, nil
	}
	message, err := pglogrepl.Parse(record.WALData)
	switch m := message.(type) {
	case *pglogrepl.BeginMessage:
		if m.FinalLSN >= end {
			return true, nil
		}
		*k = mark{Commit: m.FinalLSN, Time: m.CommitTime.UnixMicro()}
	case *pglogrepl.CommitMessage:
		k.End = m.TransactionEndLSN
	}
	return false, err
}
