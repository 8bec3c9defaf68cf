package world

import "time"

// CPU is a process's budget for computing. Whatever is ready to run queues for a core, first come first served.
type CPU struct {
	Cores      int
	PerWake    time.Duration // each time that a task starts, or goes on after a wait
	PerMessage time.Duration // each message that arrives; it stands for the sender's work too
}

// timeSlice is how long a task keeps its core while others wait, as in Go's scheduler.
const timeSlice = 10 * time.Millisecond

// processor is the cores of a process that has a CPU budget.
type processor struct {
	CPU
	idle     int           // cores
	waiting  []claim       // for a core, oldest first
	slowdown float64       // what each cost is multiplied by
	used     time.Duration // over all cores
	useful   time.Duration // the same, less what SlowDown has added

	offered, offeredAt time.Duration // see OfferedCPUTime: that so far, and when it was last added to

	clockedDown bool // the slowdown is ClockDown's
}

// claim is a task's timer or a message's arrival, which is to happen once it has had a core for cost.
type claim struct {
	event *event
	cost  time.Duration
}

// SetCPU makes the process's work take time. It must be called before the process starts any task.
func (p *Process) SetCPU(cpu CPU) {
	if len(p.tasks) > 0 || cpu.Cores <= 0 {
		panic("world: SetCPU needs at least one core, and a process with no tasks yet")
	}
	p.cpu = &processor{CPU: cpu, idle: cpu.Cores, slowdown: 1, offeredAt: p.w.now}
}

// SlowDown makes all work of a process with a CPU budget take so many times as long as it should.
func (p *Process) SlowDown(factor float64) {
	p.OfferedCPUTime()
	p.cpu.slowdown = factor
	p.cpu.clockedDown = false
}

// ClockDown is SlowDown for cores that run slower, and are not shared. The process is told of all the time that they take.
func (p *Process) ClockDown(factor float64) {
	p.OfferedCPUTime()
	p.cpu.slowdown = factor
	p.cpu.clockedDown = true
}

// CPUTime returns how long the process's cores have been busy, in all.
func (p *Process) CPUTime() time.Duration {
	if p.cpu == nil {
		return 0
	}
	return p.cpu.used
}

// UsefulCPUTime is CPUTime without what SlowDown has added. It is what a process is told that it has used when its
// cores are shared with another, or rationed by a quota.
func (p *Process) UsefulCPUTime() time.Duration { return p.cpu.useful }

// OfferedCPUTime returns what UsefulCPUTime would be if the cores had never been idle.
func (p *Process) OfferedCPUTime() time.Duration {
	c := p.cpu
	c.offered += time.Duration(p.UsefulCores() * float64(p.w.now-c.offeredAt))
	c.offeredAt = p.w.now
	return c.offered
}

// UsefulCores returns how many cores' worth of work the process can do now. With no CPU budget that is one.
func (p *Process) UsefulCores() float64 {
	if p.cpu == nil {
		return 1
	}
	if p.cpu.clockedDown {
		return float64(p.cpu.Cores)
	}
	return float64(p.cpu.Cores) / p.cpu.slowdown
}

// Compute has the running task keep a core busy for d. Others run meanwhile, so the task must hold no mutex. It
// does nothing in a process that has no CPU budget.
func (p *Process) Compute(d time.Duration) {
	if p.cpu == nil || p.dead {
		return
	}
	t := p.w.running
	if t == nil || t.process != p {
		panic("world: only a process's own task may compute")
	}
	for d > 0 {
		piece := min(d, time.Duration(float64(timeSlice)/p.cpu.slowdown))
		d -= piece
		if t.computed >= timeSlice {
			t.computed = 0
			p.claimCore(&t.timer, piece) // behind the others; run releases the core that it has now
		} else {
			t.keepsCore = true
			p.occupy(&t.timer, piece)
		}
		t.computed += p.cpu.scaled(piece)
		t.yield(struct{}{})
		if p.dead {
			panic(crashing{})
		}
	}
}

func (c *processor) scaled(cost time.Duration) time.Duration {
	return time.Duration(float64(cost) * c.slowdown)
}

// claimCore has an event happen once it has had a core for cost. Whoever handles the event then has that core.
func (p *Process) claimCore(e *event, cost time.Duration) {
	if p.cpu.idle == 0 {
		p.cpu.waiting = append(p.cpu.waiting, claim{e, cost})
		return
	}
	p.cpu.idle--
	p.occupy(e, cost)
}

func (p *Process) occupy(e *event, cost time.Duration) {
	takes := p.cpu.scaled(cost)
	p.cpu.used += takes
	if p.cpu.clockedDown {
		p.cpu.useful += takes
	} else {
		p.cpu.useful += cost
	}
	p.w.events.push(e, p.w.now+takes)
}

// releaseCore passes a core to whatever has waited longest.
func (p *Process) releaseCore() {
	switch c := p.cpu; {
	case p.dead:
	case len(c.waiting) == 0:
		c.idle++
	default:
		next := c.waiting[0]
		c.waiting = c.waiting[1:]
		p.occupy(next.event, next.cost)
	}
}
