package session

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/placing"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file puts the names of tables and regions into what users are told of an outage.

// DescribeSpan returns the tables that have rows in a span, and its bounds as the first one's keys.
func (e *Engine) DescribeSpan(span base.Span) (tables []string, keys string) {
	snapshot := e.catalog.Current().Snapshot
	found := tablesIn(snapshot, span)
	for _, t := range found {
		tables = append(tables, placing.TableName(snapshot, t))
	}
	if len(found) > 0 {
		env := &types.Env{}
		if from := placing.ShowKey(env, found[0], span.Start); from != "" {
			keys = "from " + from + " "
		}
		if to := placing.ShowKey(env, found[0], span.End); to != "" {
			keys += "below " + to
		}
	}
	return tables, strings.TrimSpace(keys)
}

// DescribeKey returns the name of the table that a key is in, or "", and the values in the key.
func (e *Engine) DescribeKey(key base.Key) (table, values string) {
	s := e.newSession(noClient{})
	s.env.Zone = time.UTC
	if t := placing.TableOfKey(s.pin.Snapshot(), key); t != nil {
		return t.Name, placing.ShowKey(&s.env, t, key)
	}
	return "", ""
}

func tablesIn(snapshot *catalog.Snapshot, span base.Span) []*catalog.Table {
	return slices.DeleteFunc(placing.StoredTables(snapshot), func(t *catalog.Table) bool {
		unused := t == catalog.AuditLog && !snapshot.Switched(catalog.AuditSwitch)
		return unused || !slices.ContainsFunc(t.Spans(), span.Overlaps)
	})
}

// outageNote keeps kv.Outage for a second, since that looks at every range and all sessions fail at once.
type outageNote struct {
	mu       sync.Mutex
	sentence string
	at       time.Time
}

func (n *outageNote) of(cluster kv.Cluster) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.at) > time.Second {
		n.sentence = kv.Outage(cluster.Nodes())
		n.at = time.Now()
	}
	return n.sentence
}

// explainOutage adds to a 57P03 which tables and regions it is about.
func (pr *presence) explainOutage(e *sqlerr.Error) *sqlerr.Error {
	if !errors.Is(e, kv.ErrUnavailable) {
		return e
	}
	detail := strings.TrimPrefix(e.Detail, kv.ErrUnavailable.Error()+": ")
	if unserved, ok := errors.AsType[*kv.UnservedError](e); ok {
		if tables, _ := pr.s.engine.DescribeSpan(unserved.Span); tables != nil {
			detail = fmt.Sprintf("some rows of %s cannot be reached: %s", kv.SomeOf(tables), detail)
		}
	}
	if detail != "" {
		detail = strings.ToUpper(detail[:1]) + detail[1:] + ". "
	}
	explained := *e
	explained.Detail = strings.TrimSpace(detail + pr.s.engine.outage.of(pr.s.engine.config.Cluster))
	return &explained
}
