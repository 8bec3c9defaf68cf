package clock

import (
	"hash/fnv"
	"os"
)

// ThisMachine returns a Config.Machine that is the same for all processes under one running kernel, in containers too.
func ThisMachine() uint64 {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // all that have none count as one machine
	hash := fnv.New64a()
	hash.Write(boot)
	return hash.Sum64()
}
