// Package clock tells the cluster's time, as an interval, without trusting any wall clock.
//
// There are five seats, one in each region. The node that holds a seat runs a time server: a counter
// driven by its monotonic clock. Every node polls the time servers, and each reply bounds one counter
// from below and above. Earliest is the third-highest lower bound, Latest the third-lowest upper one:
//
//	seat 0              [--]
//	seat 1          [----------]
//	seat 2      [------------------]
//	seat 3   [------------------------]
//	seat 4  (silent)
//	Now()       [==================]     as wide as the round trip to a majority
//
// Any two sets of three seats share one, so: if one node has seen Earliest > t, every node's Latest
// is above t from then on. The only assumption is that each machine's monotonic clock runs within
// 200 parts per million of true time, also while the process is paused. A hypervisor can break that, so
// a transaction relies on Latest only once two other machines have given theirs.
//
// The rest of the package keeps that promise while time servers come and go. It rests on one fact: a
// reply is good for two seconds from when it was asked for, so whatever three seats have stored is
// known, two seconds later, to every node that has time. What they store is the server table (servertable.go):
// who holds each seat, the clock epoch, and a ceiling above every Latest.
//
//   - bounds.go turns replies into an interval.
//   - server.go starts a time server, after a restart or a move, above all that its predecessor made past.
//   - moves.go and plan.go move seats: away from dead nodes, and apart into regions.
//   - cold.go opens a new clock epoch, above the ceiling, when fewer than three time servers are left running.
//   - boots.go has the seats store when each node last started in recovery, so that an older folder is found out.
//   - witnesses.go and rounds.go ask those two machines, and sharing.go keeps that from costing packets.
//   - abroad.go adds one in another region, and loans.go says when a node may do with fewer.
//   - pairing.go keeps that one from costing packets, and from burdening the time servers.
//   - newcomers.go keeps a new process from counting as right, if two machines have the time.
//   - attest.go and hub.go let them take part in a commit instead.
//   - pauses.go notices that this machine's clock has stood still, and gets the time anew.
//   - setbacks.go keeps Latest up when the time servers' clocks have.
//   - machine.go ties those into a state machine with no I/O, which service.go drives.
//
// Nothing here depends on a range, as ranges need time to elect a leader. The wall clock (wall.go)
// is only for people and for SQL's now().
package clock

import "time"

// Seats is the number of time server seats, whatever the size of the cluster.
const Seats = 5

const majority = Seats/2 + 1

// Rates, in parts per million.
const (
	// MaxRateError is how far a machine's monotonic clock may run from true time. Ordinary quartz is
	// specified to 100 or better.
	MaxRateError = 200
	// maxSlew is how hard a time server steers. It must outrun two clocks that err in opposite directions.
	maxSlew = 500
	// Drift bounds how far a counter runs from an observer's clock: both machines' errors and the
	// slewing make 900, and the rest covers their products and rounding.
	Drift = 1000
)

const (
	// expiry is how long a reply counts, from when it was asked for. A longer one rides out more lost
	// polls; every restart and move of a time server takes this long.
	expiry = 2 * time.Second
	// outlastExpiry is a wait that outlasts expiry on any other machine's clock.
	outlastExpiry = expiry + expiry*Drift/1e6

	// ColdJump is the least by which a cold start moves time beyond every Latest seen before it. An
	// outage is not counted, so a read that may be staler than this could miss a very old commit.
	ColdJump = 10 * time.Second
)
