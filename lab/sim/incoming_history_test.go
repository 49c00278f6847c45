package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
)

// historyLines is what an account's history, its statement, a replay of its events and its webhooks are all made from.
func historyLines(s *story, address string) (lines []string) {
	done := false
	s.walletFor(address).call(func(_ *process, core *wallet.Wallet) {
		core.History(address, 0, false, func(page wallet.Page, refusal *client.Error) {
			if done = true; refusal != nil {
				s.t.Fatal(refusal)
			}
			for _, e := range page.Events {
				p := e.Payment
				lines = append(lines, fmt.Sprintf("%.8s %s %d from %s, memo %q", p.ID, p.State, p.Amount, p.Sender, p.Memo))
			}
		})
	})
	if !s.await(5*time.Second, func() bool { return done }) {
		s.t.Fatal("set-up: the history was not read")
	}
	return lines
}

func TestAReceiversHistoryDoesNotChange(t *testing.T) {
	bugs.Open(t, 52, bugs.Always)
	changeKey := func(name string, times int) func(*story) {
		return func(s *story) {
			for range times {
				s.rekey(s.named[name], false)
				s.runUntil(s.now.Add(2 * time.Second))
			}
		}
	}
	for _, row := range []struct {
		name  string
		later func(*story)
	}{
		{"control: the sender's wallet changes its key 15 times", changeKey("A/wallet", 15)},
		{"the sender's wallet changes its key 16 times", changeKey("A/wallet", 16)},
		{"the receiver's own wallet changes its key 16 times", changeKey("B/wallet", 16)},
		{"the sender's wallet is expelled", func(s *story) {
			s.named["B/wallet"].reload(func(next *config.Node) {
				next.Network.Members = slices.DeleteFunc(next.Network.Members, func(m config.Member) bool { return m.Name == "A/wallet" })
				for i := range next.Network.Ledgers {
					next.Network.Ledgers[i].Wallet = "" // Index fills it in again for those that have one.
				}
			})
		}},
	} {
		t.Run(row.name, func(t *testing.T) {
			s := newStory(t, lines(t, "ledger A\nledger B\nconnector c on=(A,B)"))
			defer s.close()
			for _, l := range lines(t, "pay invoice-1\nsettle\npay invoice-2 receiver=decline\nsettle\npay invoice-3 from=B:0 amount=7\nsettle") {
				s.step(l)
			}
			before := historyLines(s, "B:1")
			if len(before) != 3 {
				t.Fatalf("set-up: %q", before)
			}
			row.later(s)
			if after := historyLines(s, "B:1"); !slices.Equal(before, after) {
				t.Errorf("the history of B:1 was\n%q\nand is now\n%q", before, after)
			}
		})
	}
}
