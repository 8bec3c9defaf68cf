// Package exprversion names all that decides what an immutable SQL expression returns.
//
// An index on an expression, a generated column, a CHECK and a partition key each store a result, and rely on getting
// it again. That holds only within one Version. So nodes of two versions refuse each other (package transport), and the
// catalog notes the version with each table, and has what another version stored rebuilt (package catalog).
package exprversion

import (
	"fmt"
	"unicode"
)

// Revision is raised whenever an immutable function, operator or cast gives another result than it did, even if the
// old one was wrong. A test in package builtin notices many such changes, but cannot notice all. Generated columns are
// renewed only for the changes that plan/regenerate.go lists, and catalog/revisions.go spares what the last one left alone.
//
// A release that raises it must raise the disk format and the backup format too. An older build would trust the index
// of a table that this one has written to, and has not yet rebuilt.
const Revision = 2

// Zones is the release of the IANA time zone database that package datetime embeds.
const Zones = "2025c"

// Version is what the results of expressions depend on.
type Version struct {
	Revision int
	Zones    string
	Unicode  string // which comes with the Go compiler
}

// Current is this binary's.
var Current = Version{Revision, Zones, unicode.Version}

// Unnumbered stands for the builds that noted no version. Their time zones were those of each machine.
var Unnumbered = Version{Unicode: "15.0.0"}

func (v Version) String() string {
	return fmt.Sprintf("revision %d with tzdata %s and Unicode %s", v.Revision, v.Zones, v.Unicode)
}
