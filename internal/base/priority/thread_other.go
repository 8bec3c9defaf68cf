//go:build !linux

package priority

// lowerThread does nothing, because only Linux gives each thread its own niceness.
func lowerThread() {}
