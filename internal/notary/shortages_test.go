package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/node/shortage"
)

func TestANotaryWarnsOfACharterThatIsNotRenewed(t *testing.T) {
	m := newModel(t, 4)
	pass := func(halfHours int) shortage.List {
		for range halfHours {
			m.now = m.now.Add(30 * time.Minute)
			m.run(time.Second)
		}
		return m.members[0].core.Shortages(m.now)
	}
	for range 6 {
		if all := pass(1); len(all) > 0 {
			t.Fatalf("a sound committee has %+v", all)
		}
	}
	m.kill(2)
	m.kill(3)
	if all := pass(3); len(all) != 1 || all[0].Kind != shortage.Charter || all[0].Out {
		t.Errorf("with half of its committee gone for 90 minutes, it has %+v", all)
	}
}
