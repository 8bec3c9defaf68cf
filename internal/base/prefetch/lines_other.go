//go:build !amd64 && !arm64

package prefetch

func lines(address, bytes uintptr) {}

func stack(below, above uintptr) {}
