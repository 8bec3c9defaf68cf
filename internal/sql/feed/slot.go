package feed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

const (
	slotPrefix = retention.SlotPrefix
	// MaxSlots bounds the slots of a cluster, since every node reads them all every two seconds.
	MaxSlots = 64
	// renewEvery is how often a stream renews its claim on a slot.
	renewEvery = time.Second
	// claimLife is how long after the last renewal another stream may take the slot over.
	claimLife = 4 * time.Second
	// temporaryLife is how long a temporary slot outlives a node that has died.
	temporaryLife = time.Minute
	// undoLimit is how long a failed creation tries to drop its slot, which is enough for a failover.
	undoLimit = 10 * time.Second
)

// Slot is a replication slot.
type Slot struct {
	Name      string         `json:"-"`
	Confirmed base.Timestamp `json:"-"` // the consumer has everything up to here
	Lost      bool           `json:"-"` // it has fallen behind by more than regionfast.change_retention, or is Broken
	Broken    bool           `json:"-"` // there has been an unsafe recovery since it was made

	Database catalog.ID
	Plugin   string
	Created  base.Timestamp // tells it from another slot that has had its name
	Owner    uint32         // the process id of the session whose temporary slot it is, or zero
	Reader   uint32         // the process id of the session that streams from it, or zero
	// Recoveries is what retention.Recoveries said when it was made.
	Recoveries uint64 `json:",omitempty"`
	// Restart is zero until RestartLSN first moves.
	Restart base.Timestamp `json:",omitempty"`
	// Vouched is at or above every position that has been sent, and Epoch is the clock epoch in which it last moved.
	Vouched base.Timestamp `json:",omitempty"`
	Epoch   uint32         `json:",omitempty"`
	// Foreign is the last starting point that was refused, or zero: see history.go.
	Foreign base.Timestamp `json:",omitempty"`
	// Forks are the cold starts since which its consumer may not have come back, and Proven is the latest positions after
	// them that are known to be of this history: see fork.go.
	Forks  forks            `json:",omitempty"`
	Proven []base.Timestamp `json:",omitempty"`
	// Eras are the latest of its history, and Gaps what lost histories have sent. Undone says that its consumer may
	// have a transaction of one: see memo.go.
	Eras   []era     `json:",omitempty"`
	Gaps   []stretch `json:",omitempty"`
	Undone bool      `json:",omitempty"`
	// Followed is the publications that its streams have named, the latest last.
	Followed []followed `json:",omitempty"`
	// Taken is the spare LSNs of the transactions up to Confirmed: see lsn.go.
	Taken runs `json:",omitempty"`
	// Starting says that the slot is as the first transaction of its creation left it.
	Starting bool `json:",omitempty"`

	written base.Timestamp // when its hold was last written
}

func (s *Slot) put(txn kv.Txn) {
	data, err := json.Marshal(s)
	assert.NoError(err, "encoding a slot")
	hold := retention.Hold{Name: slotPrefix + s.Name, At: s.Confirmed, Limited: true, Data: data}
	if s.Lost {
		hold.Life = retention.Ended
	} else if s.Owner != 0 {
		hold.Life = temporaryLife
	}
	retention.Put(txn, hold)
}

// slotOf returns the slot that a hold stands for, or nil if there is none or it was temporary and has ended.
func (s Source) slotOf(ctx context.Context, txn kv.Txn, hold *retention.Hold) (*Slot, error) {
	if hold == nil {
		return nil, nil
	}
	now, err := txn.Snapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	slot := &Slot{Name: strings.TrimPrefix(hold.Name, slotPrefix), Confirmed: hold.At, written: hold.Written}
	if err := json.Unmarshal(hold.Data, slot); err != nil {
		return nil, err
	}
	if slot.Vouched == 0 { // an earlier release has written it
		slot.Vouched = hold.Written.Add(claimLife)
	}
	silent := now.Sub(hold.Written)
	if slot.Owner != 0 && silent > temporaryLife {
		return nil, nil
	}
	if silent > claimLife {
		slot.Reader = 0
	}
	recoveries, err := retention.Recoveries(ctx, txn, s.Cluster)
	slot.Broken = slot.Recoveries != recoveries
	slot.Lost = slot.Broken || hold.Lapsed(now)
	return slot, err
}

// Slots returns all the cluster's slots, in order of name.
func (s Source) Slots(ctx context.Context) ([]*Slot, error) {
	return kv.View(s.DB, func(txn kv.Txn) (slots []*Slot, _ error) {
		holds, err := retention.List(ctx, txn, slotPrefix)
		if err != nil {
			return nil, err
		}
		for _, hold := range holds {
			slot, err := s.slotOf(ctx, txn, hold)
			if err != nil {
				return nil, err
			} else if slot != nil {
				slots = append(slots, slot)
			}
		}
		return slots, nil
	})
}

// RestartLSN is below every position that a consumer which has missed nothing may have stored. Debezium takes a slot
// for lost unless it is below the last commit that it has stored: see restart.go.
func (s *Slot) RestartLSN() base.Timestamp { return max(s.Restart, s.Created-kv.ChangeTick) }

// SendsAllTables reports whether the slot's plugin follows no publications.
func (s *Slot) SendsAllTables() bool { return s.Plugin == textPlugin }

// LoseSlots makes every slot lost, if a transaction commits.
func LoseSlots(ctx context.Context, txn kv.Txn) error {
	holds, err := retention.List(ctx, txn, slotPrefix)
	for _, hold := range holds {
		hold.Life = retention.Ended
		retention.Put(txn, *hold)
	}
	return err
}

// DropSlotsOf drops a database's slots, if a transaction commits. They would hold history back for nobody.
func (s Source) DropSlotsOf(ctx context.Context, txn kv.Txn, database catalog.ID) error {
	slots, err := s.Slots(ctx) // not in txn, which would conflict with the streams of other databases
	for _, listed := range slots {
		if listed.Database != database {
			continue
		} else if slot, err := s.lockSlot(ctx, txn, listed.Name); err != nil {
			return err
		} else if slot != nil && slot.Database == database {
			retention.Release(txn, slotPrefix+slot.Name)
		}
	}
	return err
}

func (s Source) lockSlot(ctx context.Context, txn kv.Txn, name string) (*Slot, error) {
	hold, err := retention.Lock(ctx, txn, slotPrefix+name)
	if err != nil {
		return nil, err
	}
	return s.slotOf(ctx, txn, hold)
}

// edit changes a slot that must exist, and returns it.
func (s Source) edit(ctx context.Context, name string, change func(kv.Txn, *Slot) error) (slot *Slot, _ error) {
	err := kv.Update(ctx, s.DB, func(txn kv.Txn) (err error) {
		slot, err = s.lockSlot(ctx, txn, name)
		if err != nil {
			return err
		} else if slot == nil {
			return sqlerr.New(sqlerr.UndefinedObject, "replication slot %q does not exist", name)
		}
		return change(txn, slot)
	})
	return slot, err
}

var slotName = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// CreateSlot makes a slot from its Name, Database, Plugin and Owner. Its Confirmed is then the timestamp of the first
// snapshot: a read at that timestamp has every transaction that the slot will not deliver.
//
// It waits for a subscription's transaction in parts, as PostgreSQL does for any that is under way.
func (s Source) CreateSlot(ctx context.Context, slot Slot) (*Slot, error) {
	for {
		created, err := s.createSlot(ctx, slot)
		if !errors.Is(err, errInParts) {
			return created, err
		} else if err := sleep.For(ctx, renewEvery); err != nil {
			return nil, err
		}
	}
}

var errInParts = errors.New("a subscription is applying a transaction in parts")

func (s Source) createSlot(ctx context.Context, slot Slot) (*Slot, error) {
	if !slotName.MatchString(slot.Name) {
		return nil, sqlerr.New(sqlerr.InvalidName, "replication slot name %q is not valid", slot.Name).
			WithHint("Replication slot names may only contain lower case letters, numbers, " +
				"and the underscore character.")
	}
	if plugins[slot.Plugin] == nil {
		return nil, sqlerr.Unsupported("the output plugin %q", slot.Plugin).WithHint("Use pgoutput or test_decoding.")
	}
	others, err := s.Slots(ctx)
	if err != nil {
		return nil, err
	} else if len(others) >= MaxSlots {
		return nil, sqlerr.New("53400", "all replication slots are in use").WithHint("Drop one. There can be %d.",
			MaxSlots)
	}
	now, err := kv.Now(ctx, s.DB)
	if err != nil {
		return nil, err
	} else if since, err := s.partsSince(ctx, slot.Database, now); err != nil || since != 0 {
		return nil, cmp.Or(err, errInParts)
	}
	err = kv.Update(ctx, s.DB, func(txn kv.Txn) error {
		if existing, err := s.lockSlot(ctx, txn, slot.Name); err != nil {
			return err
		} else if existing != nil {
			return sqlerr.New(sqlerr.DuplicateObject, "replication slot %q already exists", slot.Name)
		}
		return s.startNow(ctx, txn, &slot)
	})
	if err != nil {
		return nil, err
	}
	// The slot starts where its hold committed. So whoever drops a table that it has yet to read will see the hold.
	// It must start no later: if this node has stalled, its client may have found the slot at another.
	var since base.Timestamp
	created, err := s.edit(ctx, slot.Name, func(txn kv.Txn, found *Slot) (err error) {
		if found.Created != slot.Created || !found.Starting {
			return sqlerr.New(sqlerr.ObjectInUse, "replication slot %q has been taken over by another session", slot.Name)
		}
		found.Starting = false
		found.Confirmed = max(found.Confirmed, kv.CeilTick(found.written))
		if since, err = s.partsSince(ctx, slot.Database, found.written); since != 0 {
			retention.Release(txn, slotPrefix+slot.Name)
		} else {
			found.put(txn)
		}
		return err
	})
	if err != nil {
		return nil, s.undoCreation(ctx, &slot, err)
	} else if since != 0 {
		return nil, errInParts
	}
	return created, nil
}

// undoCreation drops a slot whose creation has failed after its first commit, unless another session has used it since.
// It returns the error for the client, which must say so if the slot may be left.
func (s Source) undoCreation(ctx context.Context, slot *Slot, failure error) error {
	if errors.Is(failure, kv.ErrAmbiguous) {
		return failure
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoLimit) // the statement's end may be the failure
	defer cancel()
	err := kv.Update(ctx, s.DB, func(txn kv.Txn) error {
		found, err := s.lockSlot(ctx, txn, slot.Name)
		if err == nil && found != nil && found.Created == slot.Created && found.Starting {
			retention.Release(txn, slotPrefix+slot.Name)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: creating replication slot %q failed (%v), but the slot may be left", kv.ErrAmbiguous, slot.Name, failure)
	}
	return failure
}

func (s Source) startNow(ctx context.Context, txn kv.Txn, slot *Slot) error {
	recoveries, err := retention.Recoveries(ctx, txn, s.Cluster)
	if err != nil {
		return err
	}
	now, err := txn.Snapshot(ctx, 0)
	slot.Recoveries = recoveries
	slot.Confirmed = kv.CeilTick(now)
	slot.Created = slot.Confirmed
	slot.Starting = true
	s.vouch(slot, slot.Confirmed)
	slot.put(txn)
	return err
}

// DropSlot drops a slot on behalf of a session. If another streams from it, it waits for that to end, or fails.
func (s Source) DropSlot(ctx context.Context, name string, session uint32, wait bool) error {
	_, err := s.editWhenFree(ctx, name, session, wait, func(txn kv.Txn, _ *Slot) error {
		retention.Release(txn, slotPrefix+name)
		return nil
	})
	return err
}

// AdvanceSlot confirms everything up to a position, or up to the present, without sending it.
func (s Source) AdvanceSlot(ctx context.Context, name string, session uint32, to base.Timestamp) (*Slot, error) {
	return s.editWhenFree(ctx, name, session, false, func(txn kv.Txn, slot *Slot) error {
		if slot.Lost {
			return slot.errLost()
		}
		now, err := txn.Snapshot(ctx, 0)
		if err != nil {
			return err
		}
		position, err := s.wholeUpTo(ctx, slot, kv.FloorTick(min(to, now)))
		if position > slot.Confirmed {
			if slot.Vouched > slot.Confirmed {
				slot.Taken = slot.Taken.afterUnknown(slot.Confirmed, min(position, kv.CeilTick(slot.Vouched)))
			}
			slot.Confirmed = position
			slot.Restart = position - kv.ChangeTick
		}
		if kv.FloorTick(to) == slot.Confirmed {
			slot.noteStart(to) // the operator vouches for it
		}
		if to >= slot.Foreign && slot.Confirmed >= slot.Foreign {
			slot.Foreign = 0
		}
		slot.noteGaps(s.memoOf(slot))
		slot.acceptGaps()
		slot.put(txn)
		return err
	})
}

// editWhenFree is edit for a slot that no other session is using. It always waits out the claim of a node that has
// just died, so that a consumer which fails over is not refused.
func (s Source) editWhenFree(
	ctx context.Context, name string, session uint32, wait bool, change func(kv.Txn, *Slot) error,
) (*Slot, error) {
	for giveUp := time.Now().Add(claimLife + renewEvery); ; {
		var user uint32
		slot, err := s.edit(ctx, name, func(txn kv.Txn, slot *Slot) error {
			user = max(slot.Owner, slot.Reader)
			if user != 0 && user != session {
				return sqlerr.New(sqlerr.ObjectInUse, "replication slot %q is active for PID %d", name, user)
			}
			slot.Starting = false
			return change(txn, slot)
		})
		if user == 0 || user == session || !wait && time.Now().After(giveUp) {
			return slot, err
		}
		if err := sleep.For(ctx, renewEvery/4); err != nil {
			return nil, err
		}
	}
}

// KeepTemporary renews a temporary slot until ctx ends, and then drops it.
func (s Source) KeepTemporary(ctx context.Context, own *Slot) {
	ifOwn := func(ctx context.Context, change func(kv.Txn, *Slot)) (gone bool) {
		ctx, cancel := context.WithTimeout(ctx, temporaryLife/6)
		defer cancel()
		_, err := s.edit(ctx, own.Name, func(txn kv.Txn, slot *Slot) error {
			gone = slot.Created != own.Created
			if !gone {
				change(txn, slot)
			}
			return nil
		})
		return gone || sqlerr.CodeOf(err) == sqlerr.UndefinedObject
	}
	for sleep.For(ctx, temporaryLife/6) == nil {
		if ifOwn(ctx, func(txn kv.Txn, slot *Slot) { slot.put(txn) }) {
			return
		}
	}
	ifOwn(context.WithoutCancel(ctx), func(txn kv.Txn, _ *Slot) { retention.Release(txn, slotPrefix+own.Name) })
}

func (s *Slot) errLost() error {
	why := "It fell behind by more than regionfast.change_retention, so the history that it needs is no longer kept; " +
		"or it is older than a restore into this cluster."
	if s.Broken {
		why = "There has been an unsafe recovery, so the consumer may have transactions that the database has lost."
	}
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "can no longer get changes from replication slot %q", s.Name).
		WithDetail("%s", why).
		WithHint("Drop the slot, and start the consumer again from a new snapshot.")
}
