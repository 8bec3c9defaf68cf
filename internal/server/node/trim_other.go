//go:build !linux

package node

import "context"

func trimCHeap(context.Context, int64) {}

func residentBytes() int64 { return 0 }
