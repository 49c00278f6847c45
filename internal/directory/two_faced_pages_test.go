package directory

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// Some firms have told one node that they are clients, and later another that they are connectors. They do nothing more. The two nodes
// are honest, and have a perfect link. Whenever a firm revokes its key at the one, the other must hear of it within 20 s.
func TestTwoFacedFirmsHoldUpNoRevocation(t *testing.T) {
	bugs.Open(t, 85, bugs.Always)
	for _, hostile := range []int{0, 1, 1000} { // The keeper can have 1,024 taken at once, with no operator asked.
		t.Run(fmt.Sprint(hostile), func(t *testing.T) {
			victim := connector("victim")
			r := register(t, victim)
			c := newChain(r, r)
			var first, second protocol.Directory
			for i := range hostile {
				f := connector(fmt.Sprintf("C%04d", i))
				admission := r.Admission(keeper, f.Name, f.Identity, true)
				f.Role = protocol.ClientRole
				first.Admissions, first.Entries = append(first.Admissions, admission), append(first.Entries, f.Sign())
				f.Role = protocol.ConnectorRole
				second.Admissions, second.Entries = append(second.Admissions, admission), append(second.Entries, f.Sign())
			}
			c.nodes[1].Hear(c.now, "9", &first)
			c.nodes[0].Hear(c.now, "9", &second)
			if c.pass(time.Minute); len(c.last().Names()) != hostile+1 {
				t.Fatalf("set-up: the node has taken only %d firms", len(c.last().Names()))
			}

			var worst time.Duration
			for i := range 3 {
				victim.Replace("victim", key(fmt.Sprint("next", i)), c.now)
				c.nodes[0].Take(c.now, "", entries(victim.Sign()))
				began := c.now
				for c.pass(0); c.last().Firm("victim").Entry.Serial < victim.Serial && c.now.Sub(began) < time.Hour; {
					c.pass(time.Second)
				}
				worst = max(worst, c.now.Sub(began))
				c.pass(15 * time.Second)
			}
			if worst > 20*time.Second {
				t.Errorf("PROMISE 10 BROKEN: a revocation took %v to cross one honest link", worst)
			}
		})
	}
}
