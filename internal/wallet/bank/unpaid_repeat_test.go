package bank_test

import (
	"testing"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestALostUnpaidOrderIsNotToldThatItsKeyIsAnothers(t *testing.T) {
	slow.Medium(t)
	w := newWorld(t)
	backup, o := w.Backup("A/0"), order("rent", "A:2541", "B:nobody", 100)
	failure := func() string {
		_, err := w.Wallet("A").Pay(w.Context(), o)
		w.Check(err)
		p, err := w.Wallet("A").Wait(w.Context(), o.Sender, o.Key)
		w.Check(err)
		if p.Failure == nil {
			t.Fatalf("it ends as %s", p.State)
		}
		return p.Failure.Code
	}
	first := failure()
	w.agree(w.a, "A", nil)
	w.restore("A", backup)
	if second := failure(); second == string(protocol.KeyReused) {
		t.Errorf("it ends as %s, and its repeat as %s", first, second)
	}
}
