package sim

import (
	"fmt"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
)

// Every node is honest, and the connector has its default limits. One customer orders one payment to an account of its own, and never answers.
func TestOneUnansweredPaymentDoesNotCloseACorridor(t *testing.T) {
	bugs.Open(t, 105, bugs.Always)
	for _, test := range []struct {
		name   string
		amount int
	}{{"control: it holds 20%", 20_000}, {"it holds 38%", 38_000}} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B) money=100000"))
			defer s.close()
			defer func() {
				if err := asError(recover()); err != nil {
					t.Fatal(err)
				}
			}()
			play := func(format string, args ...any) {
				for _, l := range lines(t, fmt.Sprintf(format, args...)) {
					s.step(l)
				}
			}
			play("pay grief from=A:2 to=B:2 amount=%d deadline=9m receiver=never\nwait 1s", test.amount)
			if o := s.byKey["grief"]; len(o.slots) != 1 || len(o.slots[0].onward) != 1 {
				if test.amount <= 20_000 {
					t.Fatal("set-up: the control's payment was not let in: ", s.tell(o))
				}
				t.Log("the griefer's payment was not let in, which is safe: ", s.tell(o))
			}
			// Both are for one cent. The first receiver would answer at once, and the second after 25 s of the two minutes that it is given.
			play("pay patient from=A:0 to=B:0 amount=1 deadline=6m\npay to-a-person from=A:1 to=B:1 amount=1 deadline=2m after=25s\nwait 6m")
			for _, name := range []string{"patient", "to-a-person"} {
				if o := s.byKey[name]; o.answer == nil || o.answer.State != client.Paid {
					t.Errorf("with %d of the connector's 100,000 free, an honest payment of one cent ends so: %s", 100_000-test.amount, s.tell(o))
				}
			}
		})
	}
}
