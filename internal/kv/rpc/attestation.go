package rpc

import (
	"encoding/binary"

	"regionfast/internal/base"
)

// FirstAttestationKey is above all keys that have rows.
const FirstAttestationKey base.Key = "\xfe"

// An Attestation makes one of the clock's witnesses a participant of a commit. It is a key that the commit reads, and
// that names a process. No other prepares it, and that one does so above all that may be past. So the commit is above
// that too, whether its gateway or a recovery settles it.
type Attestation struct {
	Seat          uint8 // says which range has the key: see SeatOfBucket
	Witness       base.Process
	SharesMachine bool // with the gateway
}

// Each clock seat has a range of attestations for each of the first seatBuckets buckets, which is as many as a byte holds.
const clockSeats, seatBuckets = 5, 51

// SeatOfBucket returns the Attestation.Seat for a clock seat's range on the nodes of some bucket. That of the first bucket is
// the clock seat itself.
func SeatOfBucket(clockSeat, bucket int) uint8 {
	return uint8(clockSeat + clockSeats*(bucket%seatBuckets))
}

// ClockSeatOf is the reverse of SeatOfBucket, as to the seat.
func ClockSeatOf(seat uint8) int { return int(seat % clockSeats) }

// BucketOfAttestations returns the bucket of the range that starts at a key, or false unless an AttestationSpan starts there.
func BucketOfAttestations(start base.Key) (bucket int, found bool) {
	if len(start) != 2 || start[:1] != FirstAttestationKey {
		return 0, false
	}
	return int(start[1] / clockSeats), true
}

// AttestationSpan returns the keys that have some Seat.
func AttestationSpan(seat uint8) base.Span {
	return base.Prefix(FirstAttestationKey + base.Key([]byte{seat}))
}

// attestationLength is that of a key: the prefix, the seat, the node, its incarnation and a flag.
const attestationLength = 11

// Key returns the attestation's.
func (a Attestation) Key() base.Key {
	key := [attestationLength]byte{FirstAttestationKey[0], a.Seat}
	binary.BigEndian.PutUint32(key[2:], uint32(a.Witness.Node))
	binary.BigEndian.PutUint32(key[6:], a.Witness.Incarnation)
	if a.SharesMachine {
		key[10] = 1
	}
	return base.Key(key[:])
}

// AttestationOf is the reverse of Key. A malformed key names no process.
func AttestationOf(key base.Key) Attestation {
	if len(key) != attestationLength {
		return Attestation{}
	}
	bytes := []byte(key)
	node := base.NodeID(binary.BigEndian.Uint32(bytes[2:]))
	return Attestation{key[1], base.Process{Node: node, Incarnation: binary.BigEndian.Uint32(bytes[6:])}, key[10] != 0}
}

// Attestations returns the items that are such keys.
func (p Footprint) Attestations() []Item {
	first := len(p.Items)
	for first > 0 && p.Items[first-1].Key >= FirstAttestationKey {
		first--
	}
	return p.Items[first:]
}
