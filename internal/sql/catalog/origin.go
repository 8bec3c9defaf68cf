package catalog

// Origin is what the nodes need to know of the session that made an index or a CHECK, to compute the same results when
// they finish it or check it again. It is never changed. Older releases noted none.
type Origin struct {
	// Settings are those that the session had from any source but the built-in defaults, and that the results may depend on.
	Settings []Setting `json:",omitempty"`
}
