//go:build !linux

package node

import "time"

func readCoreUse() coreUse { return coreUse{at: time.Now()} }
