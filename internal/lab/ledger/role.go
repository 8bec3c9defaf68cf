package ledger

import (
	"context"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/wan"
)

const duplicateObject = "42710"

// Role returns the name of the role that sends transfers and reads.
func (b *Bank) Role() string { return b.Clients.Role() }

// grantRights makes the application's role if the clients log in as it, and gives it what a transfer needs. A
// superuser skips every check of rights, so it would hide a part of each statement's cost.
func (b *Bank) grantRights(ctx context.Context) error {
	if b.Role() != client.AppRole {
		return nil
	}
	err := b.Clients.Exec(ctx, wan.USCentral, "CREATE ROLE "+client.AppRole+" LOGIN")
	if err != nil && client.Code(err) != duplicateObject {
		return err
	}
	grants := []string{"SELECT, UPDATE ON accounts", "SELECT, INSERT ON transfers, entries", "INSERT ON " + keysTable}
	if b.Schema == Serial || b.Schema == ORM {
		grants = append(grants, "USAGE ON SEQUENCE transfers_id_seq, entries_id_seq")
	}
	if b.Schema == ORM {
		grants = append(grants, "SELECT ON fee_schedules", "SELECT, INSERT ON outbox", "USAGE ON SEQUENCE outbox_id_seq")
	}
	var script string
	for _, grant := range grants {
		script += "GRANT " + grant + " TO " + client.AppRole + ";"
	}
	return b.Clients.Exec(ctx, wan.USCentral, script)
}
