package sim

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet"
)

func TestAConnectorThatNobodyHasHeardFromDoesNotDelayAWalletsTakeover(t *testing.T) {
	s := newStory(t, lines(t, "ledger A\nledger B\nconnector c0 on=(A,B)\nconnector c1 on=(A,B)\npaired A/wallet"))
	defer s.close()
	play := func(script string) {
		for _, l := range lines(t, script) {
			s.step(l)
		}
	}
	wallets := []*machine{s.named["A/wallet"], s.named["A/wallet"].partner, s.named["B/wallet"]}
	play("kill c1")
	s.crash(kept, wallets...)
	for _, m := range wallets { // Each has forgotten c1's listing.
		m.disk = s.spec.newDisk(m.Role)
		m.start()
	}
	play("wait 10s")
	hung := s.named["A/wallet"].active()
	s.freeze(hung)
	serves := func() bool {
		w, active := hung.partner.process.core.(*wallet.Wallet)
		return active && w.Serving()
	}
	if !s.await(2*time.Second, serves) {
		t.Error("its partner does not serve within 2 s")
	}
}
