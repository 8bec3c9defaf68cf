// Package exprversion names all that decides what an immutable SQL expression returns.
//
// An index on an expression, a generated column, a CHECK and a partition key each store a result, and rely on getting
// it again. That holds only within one Version. So a binary can evaluate by the previous release's Version as well as
// by its own, and the catalog says which of the two is in force (catalog/rules.go). Nodes that have no Version in
// common refuse each other (package transport), and what any other Version has stored is rebuilt (catalog/outdated.go).
package exprversion

import (
	"fmt"
	"unicode"
)

const (
	// Revision is raised whenever an immutable function, operator or cast gives another result than it did, even if the
	// old one was wrong. A test in package builtin notices many such changes, but cannot notice all. Generated columns
	// are renewed only for the changes that plan/regenerate.go lists, and catalog/revisions.go spares what the last
	// one left alone. CONTRIBUTING.md has the steps.
	Revision = 2
	// Zones is the release of the IANA time zone database that package datetime embeds.
	Zones = "2025c"

	// These are those of the release whose newest cluster version is version.Oldest.
	previousRevision = 2
	previousZones    = "2025c"
)

// Version is what the results of expressions depend on.
type Version struct {
	Revision int
	Zones    string
	Unicode  string // which comes with the Go compiler
}

// The two versions by which this binary can evaluate. They are often the same. Only tests change them.
var (
	Current  = Version{Revision, Zones, unicode.Version}
	Previous = Version{previousRevision, previousZones, unicode.Version}
)

// Unnumbered stands for the builds that noted no version. Their time zones were those of each machine.
var Unnumbered = Version{Unicode: "15.0.0"}

// HasChanged reports whether this release has a version of its own. Otherwise the Rules are always Latest.
func HasChanged() bool { return Current != Previous }

// Rules is a choice between the two versions.
type Rules uint8

// The choices.
const (
	Latest Rules = iota // by Current
	Former              // by Previous
)

// Version returns the version that the rules stand for.
func (r Rules) Version() Version {
	if r == Former {
		return Previous
	}
	return Current
}

// RulesFor returns the rules that come nearest to a version which this release or an earlier one has stored.
func RulesFor(v Version) Rules {
	if HasChanged() && v != Current {
		return Former
	}
	return Latest
}

func (v Version) String() string {
	return fmt.Sprintf("revision %d with tzdata %s and Unicode %s", v.Revision, v.Zones, v.Unicode)
}
