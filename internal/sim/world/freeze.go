package world

import "time"

// Freeze pauses the process together with its clock and its timers, as a hypervisor does, until Resume. The caller
// says how long that will be.
func (p *Process) Freeze(d time.Duration) {
	p.Pause()
	p.clock = p.Now()
	p.clockStopped = true
	events := &p.w.events
	for _, t := range p.tasks {
		if t.waiting && t.timer.position != 0 {
			due := events.entries[t.timer.position-1].at
			events.remove(&t.timer)
			events.push(&t.timer, due+d)
		}
	}
}

// restartClock lets a stopped clock go on from where it was.
func (p *Process) restartClock() {
	if p.clockStopped {
		p.clockStopped = false
		p.clockSetAt = p.w.now
	}
}
