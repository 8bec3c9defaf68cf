package state

import "regionfast/internal/cluster/directory"

// Supersedes reports whether a committed descriptor shows that a replica has no future. A range's start never
// moves, so if another range has that key later, the range itself has ended.
func Supersedes(newer, own *directory.Descriptor, id directory.ReplicaID) bool {
	return newer.Generation > own.Generation && newer.Span.Contains(own.Span.Start) &&
		(newer.ID != own.ID || !newer.Has(id))
}
