// Package assert stops the node when an invariant is broken. Bad input is an error, never an assertion.
package assert

import "fmt"

// Failure is what a failed assertion panics with. Whoever recovers from panics must pass this one on, except
// around a job that other nodes would take over, and fail at in turn.
type Failure struct{ error }

// That panics unless ok. A node that has lost an invariant must not go on answering.
func That(ok bool, format string, args ...any) {
	if !ok {
		panic(Failure{fmt.Errorf("invariant broken: %s", fmt.Sprintf(format, args...))})
	}
}

// NoError panics on an error that the node cannot outlive, such as a corrupt disk.
func NoError(err error, doing string) {
	if err != nil {
		panic(Failure{fmt.Errorf("%s: %w", doing, err)})
	}
}
