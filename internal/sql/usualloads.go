//go:build !leastloads

package sql

// alwaysLeastLoads is set by the build tag leastloads: see .ci/least-loads.
const alwaysLeastLoads = false
