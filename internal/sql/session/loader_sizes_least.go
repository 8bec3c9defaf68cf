//go:build leastloads

package session

// alwaysLeastLoads gives every engine Config.LeastLoads, also in the nodes that tests start as processes.
const alwaysLeastLoads = true
