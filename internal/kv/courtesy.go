package kv

import "errors"

// Courtesy says how readily a wait for locks ends with ErrMadeWay if it is part of a deadlock. It is for a caller that can
// then get what it wants in another order, so that nobody fails.
type Courtesy uint8

// The degrees.
const (
	StandsFirm Courtesy = iota
	MakesWayLast
	MakesWayFirst
	// HasMadeWay is StandsFirm for a session that has just given locks up. Others may still think that they wait for those.
	HasMadeWay
)

// ErrMadeWay leaves the transaction with the locks that it had before its request.
var ErrMadeWay = errors.New("the request for locks has made way, to end a deadlock")
