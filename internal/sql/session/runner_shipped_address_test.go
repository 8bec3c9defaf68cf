package session

import (
	"net"
	"testing"

	"regionfast/internal/base/codec"
	"regionfast/internal/sql/monitor"
)

func TestAShippedTransactionKeepsItsClientsAddress(t *testing.T) {
	gateway, db := open(t, "SELECT 1")
	gateway.SetAddresses(&net.TCPAddr{IP: net.ParseIP("2001:db8::7"), Port: 4000}, &net.UnixAddr{Name: "/tmp/socket"})
	packed, _, ok := gateway.runner.pack(gateway.batch.divide([]Request{{Kind: Query, SQL: "SELECT 1"}})[:1])
	if !ok {
		t.Fatal("the transaction cannot be shipped")
	}
	var arrived shipment
	if err := codec.Decode(codec.Append(nil, packed), &arrived); err != nil {
		t.Fatal(err)
	}
	executor := connect(t, newEngine(t, db, db))
	executor.runner.resumeFrom(&arrived)
	if executor.origin != gateway.origin {
		t.Errorf("the executor has %v, and the gateway %v", executor.origin, gateway.origin)
	}
	if !monitor.InetOf(executor.origin.server).IsNull() || monitor.PortOf(executor.origin.client).Int() != 4000 {
		t.Errorf("the ends %v are misread", executor.origin)
	}
}
