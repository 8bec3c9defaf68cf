package node

import (
	"context"
	"encoding/json"
	"maps"
	"net"
	"sync"
	"time"

	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
	"regionfast/internal/server/backup"
	"regionfast/internal/sql/audit"
)

// This file puts operators' commands into the audit log.

// commandNames has the methods that an operator knows by another name.
var commandNames = map[string]string{
	admin.DrainMethod: "node drain", admin.DecommissionMethod: "node decommission", admin.AcceptMethod: "region accept",
}

func (n *node) obeyAudited(
	ctx context.Context, caller transport.Caller, method string, request json.RawMessage,
) (any, error) {
	if method == admin.AnnounceMethod {
		return decoded(ctx, request, func(ctx context.Context, a admin.Announcement) (any, error) {
			n.auditAnnouncement(ctx, caller, a)
			return nil, nil
		})
	}
	reply, err := n.obey(ctx, method, request)
	if answer, ok := reply.(transport.Answerer); ok {
		return transport.Answerer(func(during context.Context, request []byte) []byte {
			if command := backup.CommandOf(request); command != "" {
				n.auditCommand(ctx, caller, audit.Operator, command, "")
			}
			reply := answer(during, request)
			if m := n.member.Load(); m != nil && backup.EndsRestore(request, reply) {
				const patience = 5 * time.Second // the command waits for its reply
				during, cancel := context.WithTimeout(during, patience)
				defer cancel()
				m.engine.AuditRestore(during, commandEntry(ctx, caller, audit.Operator, "restore", "finished"))
			}
			return reply
		}), err
	}
	detail := string(request)
	if detail == "null" {
		detail = ""
	}
	if err != nil {
		detail += " failed: " + err.Error()
	}
	n.auditCommand(ctx, caller, audit.Operator, method, detail)
	return reply, err
}

// auditAnnouncement always makes an entry. The requests that follow it at once are then taken for its own.
func (n *node) auditAnnouncement(ctx context.Context, caller transport.Caller, a admin.Announcement) {
	if m := n.member.Load(); m != nil {
		entry := commandEntry(ctx, caller, audit.Operator, a.Command, "")
		n.commands.isRepeat(callOf(entry))
		entry.Detail = a.Detail
		m.engine.AuditCommand(entry)
	}
}

func (n *node) auditCommand(ctx context.Context, caller transport.Caller, kind audit.Kind, command, detail string) {
	entry := commandEntry(ctx, caller, kind, command, detail)
	if m := n.member.Load(); m != nil && !n.commands.isRepeat(callOf(entry)) {
		m.engine.AuditCommand(entry)
	}
}

func commandEntry(ctx context.Context, caller transport.Caller, kind audit.Kind, command, detail string) audit.Entry {
	if name, ok := commandNames[command]; ok {
		command = name
	}
	entry := audit.Entry{Kind: kind, Role: caller.User, Client: transport.CallerAddress(ctx), Command: command,
		Detail: detail}
	if caller.Node && caller.User == "" {
		entry.Role = "a node's certificate"
	}
	return entry
}

func callOf(entry audit.Entry) [4]string {
	machine, _, _ := net.SplitHostPort(entry.Client)
	return [4]string{machine, entry.Role, entry.Command, entry.Detail}
}

// repeatsWithin is the longest pause between the calls of one command, such as a backup or a decommission.
const repeatsWithin = 10 * time.Second

// recentCalls lets a command that makes the same call again and again have one entry.
type recentCalls struct {
	mu     sync.Mutex
	latest map[[4]string]time.Time
}

func (r *recentCalls) isRepeat(call [4]string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.latest, func(_ [4]string, at time.Time) bool { return time.Since(at) > repeatsWithin })
	_, known := r.latest[call]
	if r.latest == nil {
		r.latest = map[[4]string]time.Time{}
	}
	r.latest[call] = time.Now()
	return known
}
