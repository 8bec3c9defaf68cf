package group

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
)

// This file tells a member's two kinds of wait apart.
//
// A wait for a turn, or for room in a batch, means that too much is being shipped. The member's gateway is told, and
// ships less for that row: see kv.Holdup.
//
// A wait for a lock that another transaction holds, or for a group whose range does not answer, costs only memory, and
// may last for any time. Such a member is parked. It counts against maxParked, and not among the members that run. It
// stays so until it ends, or the end of a long lock would fill the executor at one stroke.

const (
	// maxParked bounds the parked members. A row may park another only while it has fewer than there are places free, as
	// in the dynamic thresholds of a switch's shared buffer (Choudhury and Hahne, 1998). So one row takes at most 2,048
	// places, eight take 455 each, and some are left for the next row.
	maxParked = 4096
	// While over fewParked members are parked, those whose long wait has ended run one at a time in each of wakingQueues.
	// If thousands ran at once, the node would answer nobody for seconds, and lose its leases.
	fewParked, wakingQueues = 128, 4
	// A row is heavy if one member in heavyOneIn uses it, of about the last usePeriod.
	heavyOneIn, usePeriod = 8, 512
)

// holdups is what has held a member up. Others change it only while the member waits.
type holdups struct {
	holdup         kv.Holdup
	busiestRow     base.Key      // which had the longest queue when it last waited for a turn
	heavyRow       base.Key      // the heaviest of its rows, if any is heavy
	lacksRoomSince time.Duration // when it found the open batch full, or zero
	parked         bool
	parkedFor      base.Key
}

// Holdup follows End. It leaves out the waits for a core, which the member cannot see. It names the row
// that is to answer for those, unless a long queue or a refusal names another.
func (m *Member) Holdup() kv.Holdup {
	m.noteRoom()
	held := m.holdup
	if !held.Refused && held.Queued < maxQueueDelay {
		held.Row = m.heavyRow
	}
	return held
}

// rowUse counts how many members have lately met others on each row. On a full core they queue in Go's scheduler and not
// for turns, so only this shows whose load that is. Executor.mu guards it.
type rowUse struct {
	meetings map[base.Key]int
	members  int // that have joined
}

// noteMeeting follows a member's use of a row that another has just written.
func (u *rowUse) noteMeeting(m *Member, row base.Key) {
	if u.meetings == nil {
		u.meetings = map[base.Key]int{}
	}
	u.meetings[row]++
	if count := u.meetings[row]; count >= max(u.members, usePeriod/4)/heavyOneIn && count > u.meetings[m.heavyRow] {
		m.heavyRow = row
	}
}

// noteJoin halves all counts after each usePeriod.
func (u *rowUse) noteJoin() {
	u.members++
	if u.members < usePeriod {
		return
	}
	u.members /= 2
	for row, count := range u.meetings {
		u.meetings[row] = count / 2
		if count < 2 {
			delete(u.meetings, row)
		}
	}
}

// HoldsTurn is as in kv.GroupMember.
func (m *Member) HoldsTurn() bool { return m.x.turns.isRunningInTime(m) }

// takeTurn returns once the member has the turn for its contested keys.
func (m *Member) takeTurn(ctx context.Context) error {
	began := m.x.cfg.Host.Now()
	err := m.x.turns.take(ctx, m)
	m.noteQueued(m.busiestRow, m.x.cfg.Host.Now()-began)
	return err
}

// noteRoom ends the member's wait for room in a batch, if it has had one.
func (m *Member) noteRoom() {
	if m.lacksRoomSince != 0 {
		m.noteQueued(m.busiestRow, m.x.cfg.Host.Now()-m.lacksRoomSince)
		m.lacksRoomSince = 0
	}
}

// noteQueued keeps the longest wait, and not the sum. A member whose groups are refused passes one queue many times.
func (m *Member) noteQueued(row base.Key, wait time.Duration) {
	if wait > m.holdup.Queued && !m.holdup.Refused {
		m.holdup = kv.Holdup{Row: row, Queued: wait}
	}
}

// turnAway has the member end with kv.ErrCrowded, for a row.
func (m *Member) turnAway(row base.Key) {
	m.crowdedOut = true
	m.holdup.Row = row
	m.holdup.Refused = true
}

// park reports whether the member may wait for a row that has some waiters already, and otherwise turns it away. The
// caller holds Executor.mu.
func (m *Member) park(row base.Key, waiters int) bool {
	if m.parked {
		return true
	}
	if waiters >= maxParked-m.x.Parked() {
		m.turnAway(row)
		return false
	}
	m.parked = true
	m.parkedFor = row
	m.x.parked.Add(1)
	return true
}

// wakesInCrowd reports whether a member has come out of a long wait, and may have thousands beside it.
func (m *Member) wakesInCrowd(waited time.Duration) bool {
	return m.parked && waited > maxFetchedAge && m.x.Parked() > fewParked
}

// takeWakingTurn is takeTurn for such a member. Its turn is also for a key that stands for a share of the cores.
func (m *Member) takeWakingTurn(ctx context.Context) error {
	h := m.x.cfg.Host
	share := base.MaxKey + base.Key([]byte{byte(xxhash.Sum64String(string(m.parkedFor)) % wakingQueues)})
	if !slices.Contains(m.contestedKeys, share) {
		m.contestedKeys = append(slices.Clip(m.contestedKeys), share)
	}
	began := h.Now()
	err := m.x.turns.take(ctx, m)
	m.noteQueued(m.parkedFor, h.Now()-began)
	if err != nil || m.x.turns.hasOthersBehind(share) {
		return err
	}
	// The others may be waiting for a core, and each would find the queue empty in its turn. This lets them line up.
	return host.Sleep(ctx, h, time.Millisecond)
}

// unpark comes when the member is in no recall any more.
func (m *Member) unpark() {
	if m.parked {
		m.parked = false
		m.x.parked.Add(-1)
	}
}

// Parked returns how many members are parked.
func (x *Executor) Parked() int { return int(x.parked.Load()) }

// waiters returns how many members wait for a recall, which may be nil.
func (r *recall) waiters() int {
	if r == nil {
		return 0
	}
	return len(r.waiting)
}
