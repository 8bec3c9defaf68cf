//go:build !linux

package node

import "context"

func useHugePages(context.Context, int64, func() bool) {}
