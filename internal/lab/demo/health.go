package demo

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/wan"
)

// health is what the cluster says of itself.
type health struct {
	known             bool
	ranges, unhealthy int
	leases            [wan.Regions]int
}

func (d *demo) watchHealth(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		h := d.askHealth(ctx)
		d.mu.Lock()
		d.health = h
		d.mu.Unlock()
	}
}

func (d *demo) askHealth(ctx context.Context) (h health) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	err := d.bank.Clients.Admin(ctx, wan.USCentral, func(ctx context.Context, conn *pgx.Conn) error {
		h = health{known: true}
		var holder *string
		var healthy bool
		rows, _ := conn.Query(ctx, "SELECT leaseholder_region, healthy FROM regionfast.ranges")
		_, err := pgx.ForEachRow(rows, []any{&holder, &healthy}, func() error {
			if h.ranges++; !healthy {
				h.unhealthy++
			}
			if holder != nil {
				if r, err := wan.ParseRegion(*holder); err == nil {
					h.leases[r]++
				}
			}
			return nil
		})
		return err
	})
	if err != nil {
		return health{}
	}
	return h
}
