//go:build !linux

package node

import "runtime"

func affinity() int { return runtime.NumCPU() }
