package commit

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/refusal"
)

// Attesters picks the witnesses that take part in commits: see rpc.Attestation.
type Attesters interface {
	// Choose returns two that are enough, or false if a commit had better wait for a round of witnesses.
	// An exact commit would have to wait for that before it drew its ids, and has many records anyway.
	Choose(exact bool) (pair [2]rpc.Attestation, found bool)
	// ChooseFar returns one in another region, which is to attest beside a leaseholder of this one, or false likewise.
	ChooseFar() (_ rpc.Attestation, found bool)
	// Missed notes that one of a pair has been refused, or has not come, so long after it was asked for. A far one is paired
	// with itself.
	Missed(pair [2]rpc.Attestation, after time.Duration)
}

// largestAttested bounds the attempts that have attestations. Those of a larger one could wait so long for its other
// records that they were taken for abandoned.
const largestAttested = 64 << 10

func (t *Terms) allowAttestations() bool {
	return t.MayAttest && !t.Reserved && t.Bytes <= largestAttested
}

// RoundTripToAttesters returns that to the farther of an exact commit's two, or false if it would have none now.
func (c *Committer) RoundTripToAttesters() (_ time.Duration, found bool) {
	if c.cfg.Attesters == nil {
		return 0, false
	}
	pair, found := c.cfg.Attesters.Choose(true)
	if !found {
		return 0, false
	}
	return c.cfg.Router.RoundTripTo(pair[1].Key()), true
}

// attestationKeys are those of the last pair, which seldom changes. A far attestation is paired with itself.
type attestationKeys struct {
	of            [2]rpc.Attestation
	lower, higher base.Key
}

// addAttestations adds two to a prepare, and reports whether it has.
func (c *Committer) addAttestations(call *route.Call, exact bool) bool {
	if c.cfg.Attesters == nil {
		return false
	}
	pair, found := c.cfg.Attesters.Choose(exact)
	if !found || !call.Within(base.Span{End: rpc.FirstAttestationKey}) {
		return false
	}
	probe.Hit("a commit has attestations")
	keys := c.keysOf(pair)
	call.AddItems(rpc.Item{Key: keys.lower}, rpc.Item{Key: keys.higher})
	return true
}

// addFarAttestation adds one to a prepare that has a near leaseholder for its other witness, and reports whether it has.
func (c *Committer) addFarAttestation(call *route.Call) bool {
	if c.cfg.Attesters == nil {
		return false
	}
	far, found := c.cfg.Attesters.ChooseFar()
	if !found || !call.Within(base.Span{End: rpc.FirstAttestationKey}) {
		return false
	}
	far.SharesMachine, found = c.cfg.Router.ChooseNearAttester(call, far.Witness)
	if found {
		probe.Hit("a commit has a far attestation")
		call.AddItems(rpc.Item{Key: c.keysOf([2]rpc.Attestation{far, far}).lower})
	}
	return found
}

func (c *Committer) keysOf(pair [2]rpc.Attestation) *attestationKeys {
	keys := c.attestationKeys.Load()
	if keys == nil || keys.of != pair {
		one, other := pair[0].Key(), pair[1].Key()
		keys = &attestationKeys{pair, min(one, other), max(one, other)}
		c.attestationKeys.Store(keys)
	}
	return keys
}

// noteAwaitedAttestation keeps later commits from waiting for a witness that is slow.
func (c *Committer) noteAwaitedAttestation(call *route.Call, sentAt time.Duration) {
	if waited := c.cfg.Host.Now() - sentAt; waited > extendAfter {
		c.cfg.Attesters.Missed(pairOf(call), waited)
	}
}

// replaceAttesters is for a call that is late or in trouble. A lease may have moved, and its new holder would refuse a
// share that names the old one. So it asks for a round of witnesses once, and uses that as soon as it has ended.
func (c *Committer) replaceAttesters(call *route.Call, began base.Moment, asked *bool) {
	if c.cfg.Clock.Witnessed(began) {
		if now, ok := c.cfg.Clock.Now(); ok {
			call.ReplaceAttesters(now.Latest)
		}
	} else if !*asked {
		*asked = true
		c.cfg.Host.Go(func() { _ = c.cfg.Clock.Witness(c.life, began) }) // if it fails, the attesters stay
	}
}

// pairOf returns the attestations of a prepare that has them.
func pairOf(call *route.Call) [2]rpc.Attestation {
	items := call.Attestations()
	return [2]rpc.Attestation{rpc.AttestationOf(items[0].Key), rpc.AttestationOf(items[len(items)-1].Key)}
}

// refusalOf returns the error for a range's share of a prepare. A commit can do without a witness that has no room.
func refusalOf(share rpc.Footprint, reply *rpc.Reply) error {
	switch reply.Status {
	case rpc.Overloaded, rpc.Backlogged, rpc.DiskFull, rpc.OutOfMemory:
		if len(share.Attestations()) > 0 && share.First() >= rpc.FirstAttestationKey {
			return refusal.ErrUnattested
		}
	}
	return refusal.Of(reply)
}
