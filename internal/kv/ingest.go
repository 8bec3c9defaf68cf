package kv

import "regionfast/internal/base"

// Vacancy says what must be true of the keys that a transaction ingests, for it to commit.
type Vacancy uint8

// Under each of these, no other transaction may be using one of the keys.
const (
	// AnyKeys are written whatever they have, as by Put.
	AnyKeys Vacancy = iota
	// AbsentKeys must have no row, as for Absent.
	AbsentKeys
	// UnwrittenKeys must also have no version after Options.At, not even a deletion.
	UnwrittenKeys
)

// OccupiedError is the ErrWrongAssumption of a commit for which some ingested keys were not vacant. It names some of
// them, and at least one.
type OccupiedError struct {
	// Taken have rows. InUse have been written too lately, or another transaction is using them.
	Taken, InUse []base.Key
}

func (*OccupiedError) Error() string { return "some keys of a bulk write are not vacant" }
func (*OccupiedError) Unwrap() error { return ErrWrongAssumption }
