//go:build !leastloads

package session

// alwaysLeastLoads is set by the build tag leastloads: see .ci/least-loads.
const alwaysLeastLoads = false
