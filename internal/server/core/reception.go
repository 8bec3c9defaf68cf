package core

import (
	"slices"
	"time"

	"regionfast/internal/cluster/health"
	"regionfast/internal/kv/admission"
)

// Reception says whether a node should have clients. Each value is less welcoming than the one before.
type Reception uint8

const (
	// Welcome is for a node that is well, however busy it is.
	Welcome Reception = iota
	// NoNewClients is for one that is sick, or that has sent some clients to its neighbours, as it may with balance_load
	// on. Load balancers should pass it over, but it serves those who come.
	NoNewClients
	// Leave is for one that is too sick to be a gateway, while another in its region is well. It ends its connections.
	Leave
)

// Reception is the node's one answer to that, which the SQL listener and the health check follow. It gives the reason
// for any but Welcome. A single transaction can still be told to go elsewhere, by package route.
func (c *Core) Reception() (_ Reception, why string) {
	report := c.health.Report()
	switch {
	case c.isTooSickForClients(report):
		return Leave, "the node is sick: " + report.Reasons()
	case report.Sick:
		return NoNewClients, "the node is sick: " + report.Reasons()
	case report.ClientsAway > 0:
		return NoNewClients, "the node has less CPU to spare than the others of its region, and sends some clients to them"
	}
	return Welcome, ""
}

// isTooSickForClients leaves the node's disk out, as no commit waits for the gateway's.
func (c *Core) isTooSickForClients(report health.Report) bool {
	poorNetwork := report.Has(health.SlowNetwork) || report.Has(health.CannotReplicate)
	leave := report.Sick && (poorNetwork || report.Has(health.ShortOfCPU))
	if leave {
		others := c.otherGateways()
		queuesMore := betterOffElsewhere(c.clientsLeave.Load(), c.grantor.Delay(), others.queue)
		leave = others.oneIsWell && (poorNetwork || queuesMore) ||
			!poorNetwork && health.HasFarLessCPU(report.Measures.Supply, others.leastSupply)
	}
	c.clientsLeave.Store(leave)
	return leave
}

// betterOffElsewhere decides for the clients of a node that is short of CPU, by its queue and the typical one of the
// nodes that would get them. It may cope with them once its leases are gone, and after a region's loss the others may
// have no room. Once they have left it has no queue, so then only the others' counts.
func betterOffElsewhere(haveLeft bool, ownQueue, othersQueue time.Duration) bool {
	refuses := ownQueue > admission.TargetDelay*4/5 // admission keeps it from growing much beyond that
	return othersQueue < admission.TargetDelay/2 && (haveLeft || refuses || health.QueuesFarLonger(ownQueue, othersQueue))
}

// gateways is how the other fit nodes of this one's region fare.
type gateways struct {
	oneIsWell bool // it has no condition at all
	// These leave out the worst quarter, since among many nodes one or two are slow at any moment.
	queue, leastSupply time.Duration
}

func (c *Core) otherGateways() (others gateways) {
	var queues, supplies []time.Duration
	cluster := c.cluster.Load()
	region := cluster.Node(c.cfg.Self.Node).Region
	for _, id := range cluster.IDs() {
		n := cluster.Node(id)
		if n.Region != region || !n.Live || !n.Fit || id == c.cfg.Self.Node {
			continue
		}
		report := c.healthOf(id)
		others.oneIsWell = others.oneIsWell || len(report.Conditions) == 0
		queues = append(queues, report.Measures.Queueing)
		supplies = append(supplies, report.Measures.Supply)
	}
	if count := len(queues); count > 0 {
		slices.Sort(queues)
		slices.Sort(supplies)
		others.queue = queues[count-1-count/4]
		others.leastSupply = supplies[count/4]
	}
	return others
}
