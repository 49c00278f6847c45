package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
)

// The receiver's wallet dies as soon as it lists an offer, and a connector that has done all its part goes down. The
// receiver accepts 4 s later, with 14 s to spare. testdata/consents.txt has the same story with a later crash.
func TestAnOfferThatWasShownStandsWithoutItsConnectors(t *testing.T) {
	bugs.Open(t, 74, bugs.Always)
	for _, crashAfter := range []time.Duration{time.Second, 0} {
		t.Run(fmt.Sprint("the wallet dies after ", crashAfter), func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nledger C\nconnector c0 on=(A,B)\nconnector c1 on=(B,C)"))
			defer s.close()
			play := func(script string) {
				for _, l := range lines(t, script) {
					s.step(l)
				}
			}
			play("slow A 100ms\nslow B 100ms\nslow C 100ms\npay first\nsettle\nwait 20s\ndelay C/wallet C 10ms\npay k after=4s deadline=18s")

			receiver := s.named["C/wallet"]
			for end := s.now.Add(5 * time.Second); len(receiver.process.core.(*wallet.Wallet).Offers("C:1")) == 0; s.runUntil(s.agenda.Next()) {
				if s.now > end {
					t.Fatal("set-up: there was no offer")
				}
			}
			o := s.byKey["k"]
			if !slices.ContainsFunc(s.audit.shown, func(e *entry) bool { return e.order == o && e.Terms.NeedsConsents() }) {
				t.Fatal("set-up: the payment did not lock in parallel")
			}
			s.runUntil(s.now.Add(crashAfter))
			for _, c := range receiver.process.conns() { // It loses power, so what it has yet to get across is lost.
				if c.other != nil {
					c.other.incoming = nil
				}
			}
			play("kill C/wallet disk=synced\nkill c0\nstart C/wallet\nsettle")
			if o.answer.State != client.Paid {
				t.Errorf("it was offered, and accepted in good time: %s", s.tell(o))
			}
		})
	}
}
