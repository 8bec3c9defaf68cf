package locks

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

func TestJointLocksKeepOutAllButTheirOwnGateway(t *testing.T) {
	executor, other := base.Process{Node: 1}, base.Process{Node: 2}
	for name, rival := range map[string]struct {
		gateway       base.Process
		joint, passes bool
	}{
		"the same executor":               {executor, true, true},
		"another executor":                {other, true, false},
		"a client of the executor's node": {executor, false, false},
	} {
		table := NewTable(new(versions))
		table.Hold(base.TxnID{Time: 1, Gateway: executor}, &rpc.Item{Key: "b", Mode: rpc.Write, Joint: true}, 1, true)
		owner := base.TxnID{Time: 2, Gateway: rival.gateway}
		item := rpc.Item{Key: "b", Mode: rpc.Write, Row: []byte{}, Joint: rival.joint}
		if answer, _, _ := table.Hold(owner, &item, 2, false); (answer == Granted) != rival.passes {
			t.Errorf("the lock of %s is answered with %v", name, answer)
		}
		table.Release(owner)
		record := preparedOf(2, rpc.Footprint{Items: []rpc.Item{item}})
		record.Owner = owner
		if status := table.Admit(record); (status == rpc.OK) != rival.passes {
			t.Errorf("the prepare of %s is answered with %v", name, status)
		}
	}
}

func TestJointRecordsKeepEachOtherOutButNoJointLock(t *testing.T) {
	table := NewTable(new(versions))
	write := rpc.Footprint{Items: []rpc.Item{{Key: "b", Mode: rpc.Write, Row: []byte{}, Joint: true}}}
	table.Add(preparedOf(1, write))
	if answer, _, _ := table.Hold(base.TxnID{Time: 2}, &write.Items[0], 2, false); answer != Granted {
		t.Error("a joint lock waits for its executor's record")
	}
	if table.Admit(preparedOf(3, write)) == rpc.OK {
		t.Error("two writes of one row are pending at once")
	}
}
