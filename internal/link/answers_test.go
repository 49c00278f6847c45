package link

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/protocol"
)

// The notary handles nothing, as in a long round. An acceptance has arrived only once it is read.
func TestANotaryReadsAWalletsBurstOfAcceptancesWhileItIsBusy(t *testing.T) {
	const batches = 50_000/protocol.MaxAnswers + 1
	d := &config.Directory{Format: config.Format, Members: []config.Member{
		{Name: "server", Role: config.Notary, Key: key("server").Public(), Address: loopback.Address(t)},
		{Name: "wallet", Role: config.Client, Key: key("wallet").Public()},
	}}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	d.Member("wallet").Role = config.Wallet // It has no use for a ledger here.
	notary, wallet := start(t, "server", d, true), start(t, "wallet", d, false)
	answer := protocol.Response{Terms: protocol.Terms{Deadline: 1e15}, Accept: true, Ledgers: []string{"A", "B"}}
	m := new(protocol.Submit)
	m.Fill(slices.Repeat([]protocol.Response{answer}, protocol.MaxAnswers))
	for range batches {
		wallet.send("server", m)
	}
	for read := 0; read < batches; {
		select {
		case event := <-notary.Events():
			for i := range event.Len() {
				message, _ := event.Message(i)
				if _, ok := message.(*protocol.Submit); ok {
					read++
				}
			}
		case <-time.After(time.Minute):
			t.Fatalf("it has read %d of %d batches", read, batches)
		}
	}
}
