package builtin

import "slices"

// newer names the functions and types that were added after 85308f66. A user may have made their own, and the catalog
// keeps its uses as text with no schema. So a user's object on the search path comes before one of these, unlike in
// PostgreSQL, or else an upgrade would change what defaults, views and policies mean. No name ever leaves this list.
var newer = []string{
	"pg_current_xact_id", "xid8", "uuidv4", "uuidv7", "uuid_extract_version", "uuid_extract_timestamp",
	"pg_stat_reset_subscription_stats",
}

// IsNewer reports whether a built-in function or type yields to a user's of the same name.
func IsNewer(name string) bool { return slices.Contains(newer, name) }
