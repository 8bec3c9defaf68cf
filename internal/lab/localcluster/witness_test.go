package localcluster

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"
)

func TestNamespacesKeepTheirOwnStampPages(t *testing.T) {
	t.Setenv("REGIONFAST_WITNESS_DIR", t.TempDir())
	ours, err := newWitnessDir(100)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Mkdir(ours, 0o700); err != nil {
		t.Fatal(err)
	}
	outcome := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread and its namespace end with this goroutine
		err := syscall.Unshare(syscall.CLONE_NEWNET)
		if err == nil {
			_, err = newWitnessDir(100)
		}
		outcome <- err
	}()
	if err := <-outcome; errors.Is(err, syscall.EPERM) {
		t.Skip("this user may not make a network namespace")
	} else if err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(ours); err != nil {
		t.Errorf("a cluster in another namespace has removed this one's pages: %v", err)
	}
}
