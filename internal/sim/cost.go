package sim

import (
	"time"

	"regionfast/internal/base/priority"
	"regionfast/internal/cluster/health"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/world"
)

// What work costs on a node with a CPU budget. The figures are fitted to a profile of five real machines at 3,500
// transfers a second: see journal/simulated-overload.md.
const (
	µs = time.Microsecond

	wakeCost    = 9 * µs // the scheduler
	messageCost = 3 * µs // the peer network, both ends
	syncCost    = 60 * µs

	// In a shard.
	requestCost        = 33 * µs // decoding, locks, and looking rows up
	replicaMessageCost = 6 * µs  // Raft, and appending to the log
	applyCost          = 8 * µs  // an entry, with its rows
	visitCost          = 2 * µs

	// At the gateway.
	statementCost  = 40 * µs   // each time that it is run: SQL, the transaction and its routing
	exchangeCost   = 65 * µs   // reading a client's batch, and writing its answers
	connectionCost = 320 * µs  // accepting, starting a session, and preparing its statements
	acceptCost     = 165 * µs  // the part of that which a login costs even if its client gives up
	handshakeCost  = 1200 * µs // what TLS adds to a login
)

// giveCPU gives a node's new process its budget, if the plan has one. It returns what the shards call to pay.
func (c *cluster) giveCPU(p *world.Process) func(replica.Work) {
	if c.cores == 0 {
		return nil
	}
	p.SetCPU(world.CPU{Cores: c.cores, PerWake: wakeCost, PerMessage: messageCost})
	return func(w replica.Work) {
		cost := requestCost*time.Duration(w.Requests) + replicaMessageCost*time.Duration(w.Messages) +
			applyCost*time.Duration(w.Applied) + visitCost*time.Duration(w.Visits)
		p.Compute(time.Duration(float64(cost) * max(c.shardsSlower, 1)))
	}
}

// budgetCPU is the health.CPU of a process with a budget.
type budgetCPU struct {
	process *world.Process
	cores   int
}

func (b budgetCPU) Used() time.Duration { return b.process.UsefulCPUTime() }

func (b budgetCPU) Offered() time.Duration { return b.process.OfferedCPUTime() }

// CanGet asks for at most four fifths of the cores, as that of a real process does.
func (b budgetCPU) CanGet(cpu time.Duration) bool {
	return min(cpu.Seconds(), 0.8*float64(b.cores)) <= b.process.UsefulCores()
}

func (c *cluster) cpuOf(p *world.Process) health.CPU {
	if c.cores == 0 {
		return nil
	}
	return budgetCPU{p, c.cores}
}

func (c *cluster) schedulerOf(p *world.Process) *priority.Scheduler {
	if c.cores == 0 {
		return nil
	}
	return priority.NewScheduler(p, float64(c.cores))
}

// cpuSupplyOf returns core.Config.CPUSupply for a node's new process.
func (c *cluster) cpuSupplyOf(n *node) func() (used, offered time.Duration) {
	if c.cores == 0 {
		return nil
	}
	p := n.process
	return func() (used, offered time.Duration) { return p.CPUTime(), c.Now() * time.Duration(c.cores) }
}
