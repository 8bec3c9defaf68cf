//go:build !linux

package localcluster

// EvictFiles does nothing on this system.
func (n *Node) EvictFiles() {}
