package catchup

import (
	"os"
	"strconv"
)

// The alternatives that journal/catching-up.md measures. The next commit removes them.
var (
	// FixedRate replaces the lanes' own choice, in bytes a second.
	FixedRate, _ = strconv.ParseFloat(os.Getenv("REGIONFAST_TRIAL_FIXED_RATE"), 64)
	// SnapshotsOnly keeps no log for a replica that is away.
	SnapshotsOnly = os.Getenv("REGIONFAST_TRIAL_SNAPSHOTS_ONLY") != ""
)
