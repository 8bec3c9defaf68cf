package commit

import (
	"testing"

	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/refusal"
)

func TestAWitnessThatHasNoRoomFailsNoTransaction(t *testing.T) {
	attestation := rpc.Item{Key: rpc.Attestation{Seat: 1}.Key()}
	for _, status := range []rpc.Status{rpc.Overloaded, rpc.Backlogged, rpc.DiskFull, rpc.OutOfMemory} {
		reply := &rpc.Reply{Status: status}
		alone := rpc.Footprint{Items: []rpc.Item{attestation}}
		if err := new(answers).note(alone, reply, false); err != refusal.ErrUnattested {
			t.Errorf("a range that only attests ends the attempt with %v", err)
		}
		withRow := rpc.Footprint{Items: []rpc.Item{{Key: "row"}, attestation}}
		if err := new(answers).note(withRow, reply, false); err != refusal.Of(reply) {
			t.Errorf("a range that has a row ends the attempt with %v", err)
		}
	}
}
