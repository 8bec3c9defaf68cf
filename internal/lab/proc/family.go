package proc

import (
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// Family is a server together with all its descendants. It is safe for concurrent use.
//
// A process group would not do, because each of PostgreSQL's children calls setsid. Descendants are found through /proc.
type Family struct {
	*Process // the main one

	mu     sync.Mutex
	paused bool
	guard  *guard
	cpu    time.Duration // the highest reading so far
}

// StartFamily starts cmd as Start does.
func StartFamily(cmd *exec.Cmd) (*Family, error) {
	p, err := Start(cmd)
	if err != nil {
		return nil, err
	}
	return &Family{Process: p}, nil
}

// Paused reports whether Pause is in force.
func (f *Family) Paused() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.paused && f.Running()
}

// Pause returns once every process of the server has stopped.
func (f *Family) Pause() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.paused || !f.Running() {
		return nil
	}
	f.paused = true
	pids, err := freeze(f.PID())
	if err == nil && len(pids) > 1 {
		f.guard, err = startGuard(pids[1:])
	}
	return err
}

// Resume undoes Pause.
func (f *Family) Resume() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.paused && f.Running() {
		signalAll(withDescendants(f.PID()), syscall.SIGCONT)
	}
	f.unpause()
}

func (f *Family) unpause() {
	if f.guard != nil {
		f.guard.dismiss()
	}
	f.paused, f.guard = false, nil
}

// Kill ends every process of the server as at one instant: none gets to react
// to the death of another.
func (f *Family) Kill() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.unpause()
	if !f.Running() {
		return nil
	}
	pids, _ := freeze(f.PID()) // one that will not stop can still be killed
	f.cpu = max(f.cpu, measureAll(pids).CPU)
	signalAll(pids, syscall.SIGKILL)
	if err := await(pids, "die", isDead); err != nil {
		return err
	}
	<-f.exited
	return nil
}

// Stop sends signal to the main process and waits for it to exit. If it takes
// longer than patience, Stop kills it and returns an error.
func (f *Family) Stop(signal syscall.Signal, patience time.Duration) error {
	f.Signal(signal)
	f.Resume()
	select {
	case <-f.exited:
		return nil
	case <-time.After(patience):
		if err := f.Kill(); err != nil {
			return err
		}
		return fmt.Errorf("still running %v after signal %d, so it was killed", patience, signal)
	}
}

// Usage covers all the server's processes. Its CPU time includes those that have ended.
func (f *Family) Usage() Usage {
	f.mu.Lock()
	defer f.mu.Unlock()
	var u Usage
	if f.Running() {
		u = measureAll(withDescendants(f.PID()))
	} else {
		u.CPU = f.cmd.ProcessState.UserTime() + f.cmd.ProcessState.SystemTime()
	}
	// A child that is reaped during a reading is missed by it.
	f.cpu = max(f.cpu, u.CPU)
	u.CPU = f.cpu
	return u
}

// A guard kills paused descendants if this program dies. Running ones notice
// that their parent has gone and exit, but paused ones would stay for ever.
type guard struct {
	cmd  *exec.Cmd
	pipe io.Closer
}

func startGuard(pids []int) (*guard, error) {
	args := []string{"-c", `read -r _; kill -KILL "$@"`, "regionfast-guard"}
	for _, pid := range pids {
		args = append(args, strconv.Itoa(pid))
	}
	cmd := exec.Command("sh", args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	return &guard{cmd, pipe}, nil
}

func (g *guard) dismiss() {
	g.cmd.Process.Kill()
	g.cmd.Wait() // closes the pipe
}
