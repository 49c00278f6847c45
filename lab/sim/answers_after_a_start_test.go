package sim

import (
	"testing"

	"example.com/relay/client"
)

// With a connector and the only other wallet out of its reach, a wallet waits 2 s for prices. The receiver signs after one.
func TestARestartedWalletTakesAnAcceptanceBeforeItHasEveryonesPrices(t *testing.T) {
	s, play := besieged(t, "ledger A\nledger B\nconnector used on=(A,B) fee=1\nconnector gone on=(A,B) fee=5")
	play("pay timely deadline=2500ms after=2s\nwait 1s")
	play("kill gone\nkill A/wallet\nkill B/wallet\nstart B/wallet\nwait 2s\nstart A/wallet\nsettle")
	if o := s.byKey["timely"]; o.answer.State != client.Paid {
		t.Error(s.tell(o))
	}
}
