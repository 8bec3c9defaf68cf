package locks

import (
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv/rpc"
)

// maxHolders bounds the edges that one waiter reports for deadlock detection.
const maxHolders = 32

// Answer is what comes of asking for a lock.
type Answer uint8

// The answers.
const (
	Granted  Answer = iota
	Declined        // the row that is returned shows why
	Blocked
	// Undecided is for a change that passes its tests as of the request's timestamp, but that later
	// changes have left no room for. It should be asked for again with a later timestamp.
	Undecided
)

func (s *keyState) heldBy(owner base.TxnID) *claim {
	for _, c := range s.held {
		if c.owner == owner {
			return c
		}
	}
	return nil
}

// isRetainable reports whether a held claim, which may be nil, is a lock that a client can ask for.
func (c *claim) isRetainable() bool { return c != nil && (c.sharing || c.Mode == rpc.Write) }

// Retains reports whether a transaction still has the lock that rpc.Item.Retains is about.
func (t *Table) Retains(owner base.TxnID, key base.Key) bool {
	s, ok := t.keyStates.Get(key)
	return ok && s.heldBy(owner).isRetainable()
}

// lockedAgainst reports whether another transaction holds a lock that keeps out a claim of that mode.
func (s *keyState) lockedAgainst(owner base.TxnID, mode rpc.Mode) bool {
	// An exclusive lock is alone, or among joint ones, so the first two claims tell.
	return slices.ContainsFunc(s.held[:min(2, len(s.held))], func(c *claim) bool {
		return c.owner != owner && (mode == rpc.Write || c.Mode == rpc.Write)
	})
}

// sharedAgainst reports whether anybody holds the row FOR SHARE, but for the owner of a claim, which may be nil.
func (s *keyState) sharedAgainst(own *claim) bool {
	return s.sharers > 1 || s.sharers == 1 && (own == nil || !own.sharing)
}

// isChangedByOthers reports whether another transaction holds a lock for a change of the row, or is committing one.
func (s *keyState) isChangedByOthers(owner base.TxnID) bool {
	return s.blocksRead(base.MaxTimestamp) || s.isHeldForChange(owner)
}

// isHeldForChange reports whether another transaction holds a lock for a change of the row.
func (s *keyState) isHeldForChange(owner base.TxnID) bool {
	return slices.ContainsFunc(s.held, func(c *claim) bool { return c.owner != owner && c.Writes() })
}

// hasCommittingSharer reports whether a record stands for a shared lock, which itself may have been lost since.
func (s *keyState) hasCommittingSharer() bool {
	return s.prepared[rpc.Read] > 0 && s.undecided.Any(func(c *claim) bool { return c.Retains })
}

// hasCommittingLocker reports whether a record stands for an exclusive lock that a speculative run has not really taken.
func (s *keyState) hasCommittingLocker() bool {
	return s.prepared[rpc.Read] > 0 && s.undecided.Any(func(c *claim) bool { return c.ForUpdate })
}

// unfolded reports whether the key state's newest row is yet to be worked out.
func (s *keyState) unfolded() bool { return s.folded < s.decided.Len() }

// beingReplaced reports whether a write that is not a change may commit, or is not yet folded.
func (s *keyState) beingReplaced() bool {
	return s.prepared[rpc.Write] > 0 || s.unfolded() && s.decidedAt(s.folded).Mode == rpc.Write
}

// Hold asks for a lock on an item, and returns the row that the answer rests on, and since when the answer
// holds. Answers are reads at the timestamp given, which the caller has raised its read high-water mark to. A waiter
// that is to keep its place says so with queue.
func (t *Table) Hold(owner base.TxnID, it *rpc.Item, at base.Timestamp, queue bool) (_ Answer, row []byte, written base.Timestamp) {
	s := t.keyState(it.Key)
	defer t.tidy(s)
	own := s.heldBy(owner)
	if own == nil && it.Mode >= rpc.Delta && t.fenceAgainst(owner, it.Key) != nil {
		return Blocked, nil, 0
	}
	switch it.Mode {
	case rpc.Write:
		committing := s.blocksRead(base.MaxTimestamp) || s.hasCommittingSharer() || s.hasCommittingLocker()
		committing = committing && !s.isCommittingJointly(owner, it) || s.unfolded()
		isLocked := s.lockedAgainst(owner, rpc.Write) && !s.isHeldJointly(owner, it)
		if isLocked || committing || own == nil && t.queued[s.key]&writeQueued != 0 {
			if queue {
				t.enqueue(s.key, lockQueued)
			}
			return Blocked, nil, 0
		}
		t.hold(s, own, owner, it)
		t.load(s)
		row, written = s.row, s.written.Time
		t.unloadIfLarge(s, owner)
		return Granted, row, written
	case rpc.Delta:
		behindOthers := own == nil && t.queued[s.key]&writeQueued != 0
		if !queue && it.OnlyShares() { // as in PostgreSQL, it asks only whether anyone is changing the row
			behindOthers = s.isHeldForChange(owner)
		}
		committing := s.beingReplaced() || it.OnlyShares() && s.hasCommittingLocker()
		if s.lockedAgainst(owner, rpc.Delta) || committing || behindOthers {
			if queue && s.hasJointLocks() { // those overlap, so the row is never handed on unless further ones must wait
				t.enqueue(s.key, lockQueued)
			}
			return Blocked, nil, 0
		}
		// Sharers and changes take turns, in order of age.
		if it.Writes() && s.sharedAgainst(own) || queue && it.OnlyShares() && s.isChangedByOthers(owner) {
			if queue {
				t.enqueue(s.key, lockQueued)
			}
			return Blocked, nil, 0
		}
		if _, isKeyLock := base.RowOfKeyLock(it.Key); isKeyLock && it.OnlyShares() {
			t.hold(s, own, owner, it)
			return Granted, nil, 0
		}
		return t.holdDelta(s, own, owner, it, at)
	default:
		// That a row exists is checked again on Prepare, and needs no lock until then. So inserting a
		// child never waits for an update of its parent.
		t.load(s)
		if t.mayVanishOrAppear(s) {
			return Blocked, nil, 0
		}
		if s.row == nil {
			return Declined, nil, s.written.Time
		}
		return Granted, nil, t.newest(s)
	}
}

// maxKeptBytes is about how much of one transaction's locked rows stays in the table, to spare its prepare the seeks.
const maxKeptBytes = 8 << 20

// unloadIfLarge forgets a row that has just been locked, if its owner has locked much. Nothing counts the memory of
// rows here, and the gateway has a copy of each row. A row that any record needs is kept, as storage may not have it yet.
func (t *Table) unloadIfLarge(s *keyState, owner base.TxnID) {
	onlyLocked := !s.hasRecords() && s.pins == 0
	if onlyLocked && len(s.row)*len(t.owners[owner]) > maxKeptBytes {
		s.loaded = false
		s.present = false
		s.row = nil
	}
}

func (t *Table) mayVanishOrAppear(s *keyState) bool {
	flips := func(c *claim) bool { return c.Mode == rpc.Write && (c.Row == nil) != (s.row == nil) }
	return s.beingReplaced() && (s.undecided.Any(flips) || s.decided.AnyFrom(s.folded, flips))
}

func (t *Table) holdDelta(s *keyState, own *claim, owner base.TxnID, it *rpc.Item, at base.Timestamp) (Answer, []byte, base.Timestamp) {
	switch t.assess(s, own, it.Delta) {
	case passes:
		if own == nil && changesRow(it) {
			t.countHeld(owner, s.row)
		}
		t.hold(s, own, owner, it)
		return Granted, nil, t.newest(s)
	case fails:
		row, written := t.rowAt(s, base.MaxTimestamp)
		return Declined, row, written
	}
	// It depends on who commits. A decline is only a read, so it need not wait for the row to fall
	// quiet, which a hot one never does: only for the changes that were ahead of it.
	if s.blocksRead(at) {
		return Blocked, nil, 0
	}
	if row, written := t.rowAt(s, at); !it.Delta.Fits(row) {
		return Declined, row, written
	}
	return Undecided, nil, 0
}

// PassedAt reports whether a Change or an Exists that has just been granted would surely have been granted at an
// earlier timestamp too. It does not wait for the changes that may yet commit below that: the tests must hold
// whichever of them do.
func (t *Table) PassedAt(it *rpc.Item, at base.Timestamp) bool {
	stored, _ := t.Get(it.Key, at)
	if stored == nil || it.Mode == rpc.Exists {
		return stored != nil
	}
	if !it.Delta.Fits(stored) {
		return false
	}
	s, _ := t.keyStates.Get(it.Key)
	return !s.blocksRead(at) || s.escrow.cannotSpoil(stored, it.Delta)
}

func (t *Table) hold(s *keyState, own *claim, owner base.TxnID, it *rpc.Item) {
	if own != nil && own.Mode == rpc.Write {
		return
	}
	if own != nil {
		t.drop(own)
	}
	c := &claim{Item: it, keyState: s, owner: owner}
	c.sharing = own != nil && own.sharing || it.OnlyShares()
	if c.sharing {
		t.countSharer(s, 1)
	}
	if c.Mode == rpc.Read {
		s.turn = c
	} else {
		s.held = append(s.held, c)
	}
	if c.Mode == rpc.Delta {
		s.escrow.add(c.Delta)
	}
	if t.owners == nil {
		t.owners = map[base.TxnID][]*claim{}
	}
	t.owners[owner] = append(t.owners[owner], c)
	t.count(owner, it)
}

func (t *Table) countSharer(s *keyState, more int) {
	s.sharers += more
	if _, isKeyLock := base.RowOfKeyLock(s.key); isKeyLock {
		t.keySharers += more
	}
	assert.That(s.sharers >= 0 && t.keySharers >= 0, "more shared locks are dropped than were held")
}

// drop takes a held claim off its key state. Its owner's list keeps it until Release.
func (t *Table) drop(c *claim) {
	if c.keyState.turn == c {
		c.keyState.turn = nil
	}
	if c.sharing {
		t.countSharer(c.keyState, -1)
	}
	c.keyState.held = without(c.keyState.held, c)
	if c.Mode == rpc.Delta {
		c.keyState.escrow.remove(c.Delta)
	}
	c.keyState = nil
}

// Release drops a transaction's locks. Its prepared claims stay.
func (t *Table) Release(owner base.TxnID) {
	for _, c := range t.owners[owner] {
		if s := c.keyState; s != nil {
			t.drop(c)
			t.tidy(s)
		}
	}
	t.Unfence(owner)
	delete(t.owners, owner)
	t.uncount(owner)
	delete(t.heldBytes, owner)
}

// Owners returns the transactions that hold locks, oldest first.
func (t *Table) Owners() []base.TxnID {
	if !t.AnyHeld() {
		return nil
	}
	owners := slices.Collect(maps.Keys(t.owners))
	for _, f := range t.fences {
		owners = append(owners, f.owner)
	}
	slices.SortFunc(owners, base.TxnID.Compare)
	return slices.Compact(owners)
}

// HasOwner reports whether a transaction has had a lock here since its last Release, even if that has been taken away.
func (t *Table) HasOwner(owner base.TxnID) bool { return len(t.owners[owner]) > 0 }

// Unlock drops a transaction's lock and its turn on one key.
func (t *Table) Unlock(owner base.TxnID, key base.Key) {
	s, ok := t.keyStates.Get(key)
	if !ok {
		return
	}
	if own := s.heldBy(owner); own != nil {
		t.drop(own)
	}
	if s.turn != nil && s.turn.owner == owner {
		t.drop(s.turn)
	}
	t.tidy(s)
}

// Revoke drops all the locks that others hold on a key. They find that out when they commit, as after a failover.
func (t *Table) Revoke(key base.Key, except base.TxnID) {
	s, ok := t.keyStates.Get(key)
	if !ok {
		return
	}
	for _, c := range slices.Clone(s.held) {
		if c.owner != except {
			t.drop(c)
		}
	}
	t.tidy(s)
}

// RevokeShared drops the additions' locks that are in an item's way. Their owners have not seen the row, so they lose
// nothing but their room in the escrow, and queue again when they commit. It leaves the locks of kv.RowLocks.Share.
func (t *Table) RevokeShared(it *rpc.Item, except base.TxnID) {
	s, ok := t.keyStates.Get(it.Key)
	if !ok {
		return
	}
	for _, c := range slices.Clone(s.held) {
		if c.owner != except && !c.isRetainable() && (c.Writes() || !it.OnlyShares()) {
			t.drop(c)
		}
	}
	t.tidy(s)
}

// Holders returns the other transactions that a request for an item may be waiting for. It also reports whether the
// request would get past one of them after RevokeShared, if it went ahead of the queue. Prepared claims are left out:
// they never wait for a lock, so cannot be part of a deadlock.
func (t *Table) Holders(it *rpc.Item, waiter base.TxnID) (holders []base.TxnID, canPass bool) {
	if f := t.fenceAgainst(waiter, it.Key); f != nil && it.Mode >= rpc.Delta {
		return []base.TxnID{f.owner}, false
	}
	s, ok := t.keyStates.Get(it.Key)
	if !ok {
		return nil, false
	}
	if it.Mode == rpc.Read {
		return s.aheadOfTurn(waiter), false
	}
	for _, c := range s.held {
		if c.owner != waiter && len(holders) < maxHolders {
			holders = append(holders, c.owner)
			canPass = canPass || c.Mode == rpc.Delta && (!c.sharing || !it.Writes())
		}
	}
	return holders, canPass
}

// Held returns all the locks and turns that are held, by owner, oldest first.
func (t *Table) Held() (held []Held) {
	for _, owner := range t.Owners() {
		of := Held{Owner: owner, Party: t.partyOf(owner), Fenced: t.fencedBy(owner)}
		for _, c := range t.owners[owner] {
			if c.keyState != nil {
				of.Items = append(of.Items, *c.Item)
			}
		}
		held = append(held, of)
	}
	return held
}

// Held is one transaction's locks and turns, in no order.
type Held struct {
	Owner  base.TxnID
	Party  base.Party // zero if the locks are too few to be counted
	Items  []rpc.Item
	Fenced []rpc.SpanItem
}

// Inherit takes in, of what other tables' Held returned, the keys in a span. It comes before any Hold. Of two claims
// that conflict, which a late message can bring about, the first stays.
func (t *Table) Inherit(held []Held, span base.Span) {
	for _, of := range held {
		for i := range of.Items {
			it := &of.Items[i]
			if !span.Contains(it.Key) {
				continue
			}
			s := t.keyState(it.Key)
			free := s.turn == nil
			if it.Mode != rpc.Read {
				free = s.heldBy(of.Owner) == nil && (!s.lockedAgainst(of.Owner, it.Mode) || s.isHeldJointly(of.Owner, it))
			}
			if free {
				t.hold(s, nil, of.Owner, it)
			}
		}
		t.attribute(of.Owner, of.Party)
	}
	for _, of := range held {
		t.inheritFences(of, span)
	}
}

// AnyHeld reports whether some transaction has a lock or a turn.
func (t *Table) AnyHeld() bool { return len(t.owners)+len(t.fences) > 0 }
