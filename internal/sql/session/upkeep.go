package session

// upkeep is a session's part in the repairs that a node makes in the background, after an upgrade or an unsafe
// recovery. The Engine finds the work, and opens a session for each piece. What is left to do is in the catalog, so
// that any node can take it over, and so upkeep has no state of its own.
type upkeep struct{ s *Session }
