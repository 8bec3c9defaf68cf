// Package proc runs child processes that cannot outlive this one, and measures them.
//
// The kernel kills a child when its parent dies, even by SIGKILL, so an interrupted benchmark
// leaves nothing running. Each child has a process group of its own: Ctrl-C reaches only the
// parent, which decides how the children end.
package proc

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Process is a child. It is safe for concurrent use.
type Process struct {
	cmd     *exec.Cmd
	exited  chan struct{}
	threads threadSwitches
}

// Usage is what a process has cost so far.
type Usage struct {
	CPU time.Duration // user and system
	RSS int64         // bytes resident now
}

// Plus returns the sum of two usages.
func (u Usage) Plus(v Usage) Usage { return Usage{u.CPU + v.CPU, u.RSS + v.RSS} }

// forker runs every fork on one thread that never ends, as the kernel's "parent" is the thread.
var forker = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

// Start starts cmd.
func Start(cmd *exec.Cmd) (*Process, error) { return StartOn(nil, cmd) }

// StartOn starts cmd confined to the cores, from its first instruction. Nil stands for this process's own.
func StartOn(cores Cores, cmd *exec.Cmd) (*Process, error) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.SysProcAttr.Setpgid = true
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	started := make(chan error)
	forker() <- func() { started <- runOn(cores, cmd.Start) }
	if err := <-started; err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Status tells how it ended
		close(p.exited)
	}()
	return p, nil
}

// PID is the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Exited is closed once the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Running reports whether the process has yet to end.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Status waits for the process to end and says how it did.
func (p *Process) Status() *os.ProcessState {
	<-p.exited
	return p.cmd.ProcessState
}

// Signal sends a signal. It does nothing to a process that has ended.
func (p *Process) Signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

// Kill ends the process and waits until it is gone.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Usage measures the process. Once it has ended, its CPU time stays and its memory is zero.
func (p *Process) Usage() Usage {
	if p.Running() {
		if stat, err := readStat(p.PID()); err == nil {
			return Usage{time.Duration(stat.UTime+stat.STime) * tick, int64(stat.ResidentMemory())}
		}
		select { // most likely it ended just now
		case <-p.exited:
		case <-time.After(time.Second):
			return Usage{}
		}
	}
	return Usage{CPU: p.Status().UserTime() + p.Status().SystemTime()}
}

// OwnCPU is the CPU time of this process, without its children.
func OwnCPU() time.Duration {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // fails only for bad arguments
	return time.Duration(r.Utime.Nano() + r.Stime.Nano())
}

const tick = 10 * time.Millisecond // USER_HZ is 100 on every Linux

func readStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// AwaitStopped returns once a SIGSTOP has reached every thread, or the process has ended.
func (p *Process) AwaitStopped() {
	const stoppedCode = 5 // CLD_STOPPED
	for p.Running() {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, p.PID(), &info, unix.WSTOPPED|unix.WNOWAIT|unix.WNOHANG, nil)
		if err == nil && info.Code == stoppedCode {
			return
		}
		time.Sleep(time.Millisecond)
	}
}
