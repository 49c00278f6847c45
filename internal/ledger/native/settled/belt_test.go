package settled

import (
	"testing"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

func TestARecordIsFoundWhileItIsOnTheBelt(t *testing.T) {
	defer node.SetBusy(false)
	m, latest := newModel(t, 4), map[protocol.EscrowID]uint64{}
	for step := range 60 {
		node.SetBusy(step%7 > 0)
		had := len(m.all)
		m.add(1 + m.random.IntN(1<<m.random.IntN(9)))
		for _, e := range m.all[had:] {
			latest[e.ID] = e.Cursor
		}
		if m.Find(protocol.EscrowID{byte(step)}) != nil || node.Busy() && len(m.beside.keys) == 0 {
			t.Fatal("an empty slot is filled, or asking has stopped the belt")
		}
		id := m.all[max(len(m.all)-1-m.random.IntN(1<<m.random.IntN(10)), 0)].ID
		if r := m.Find(id); r == nil || r.Cursor != latest[id] {
			t.Fatalf("the record at %d of %d is found as %+v", latest[id], m.through, r)
		}
	}
	m.add(300)
	m.save(0)
	m.restart()
	m.add(300)
	m.compare()
}
