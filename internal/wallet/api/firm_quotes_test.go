package api_test

import (
	"encoding/base64"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func payAsQuoted(n *pocket.Network, q client.Quote) {
	n.Helper()
	_, err := n.Wallet("A").Pay(n.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Quote: q.ID})
	n.Check(err)
	if p, err := n.Wallet("A").Wait(n.Context(), "A:1", "k"); p.State != client.Paid || p.Cost != q.Cost {
		n.Fatalf("a firm quote for %d has ended as %+v, %v", q.Cost, p, err)
	}
}

func TestAFirmQuoteIsHonouredAfterItsConnectorRestarts(t *testing.T) {
	wantFirmQuoteHonoured(t, false)
}

func TestAFirmQuoteIsHonouredAfterItsConnectorLosesItsDisk(t *testing.T) {
	slow.Medium(t)
	wantFirmQuoteHonoured(t, true)
}

func wantFirmQuoteHonoured(t *testing.T, allForget bool) {
	for name, change := range map[string]func(*config.Pair){
		"dearer":        func(p *config.Pair) { p.Fee = 9 },
		"closed":        func(p *config.Pair) { p.Closed = true },
		"not fed again": func(*config.Pair) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := pocket.New(t, local.Options{AutoAccept: true})
			n.Restart("AB", func(one *pocket.Node) {
				p := &one.Config.Connector.Pairs[0]
				if p.Firm.Duration, p.Fed = time.Hour, name == "not fed again"; p.Fed {
					one.Wrap = func(core node.Core) node.Core {
						feed := &client.Feed{ForMS: 600_000, Prices: []client.Price{{From: "A", To: "B", Rate: []uint64{1, 1}}}}
						if err := core.(connector.Priced).Feed(node.Real().Now(), feed); err != nil {
							t.Error(err)
						}
						return core
					}
				}
			})
			quote := func() client.Quote {
				q, _ := n.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:2", Amount: 100})
				return q
			}
			var firm client.Quote
			n.Eventually("a firm quote", func() bool { firm = quote(); return !firm.FirmUntil.IsZero() })
			n.Eventually("its price to be saved", func() bool {
				one := n.Nodes["AB"]
				_, err := one.Disk.Stat(one.Disk.PathJoin(one.Config.Resolve(one.Config.Data), "firm.json"))
				return err == nil
			})
			// Until the wallet has noticed that its link has ended, it says that it is ready, with the old listing.
			n.Stop("AB")
			n.Eventually("the wallet to miss the connector", func() bool {
				info, err := n.Wallet("A").Info(t.Context())
				return err == nil && info.Unheard > 0
			})
			one := n.Nodes["AB"]
			one.Wrap = nil
			if allForget {
				one.Disk = memdisk.New()
			}
			change(&one.Config.Connector.Pairs[0])
			n.Start("AB")
			n.Ready()
			if allForget {
				n.Restart("A/wallet", func(w *pocket.Node) { w.Disk = memdisk.New() })
			}
			payAsQuoted(n, firm)
			_, err := n.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:2", Amount: 1})
			if name != "dearer" && wallet.RefusalOf(err) != protocol.NoRoute {
				t.Errorf("a quote on a withdrawn pair gets %v", err)
			}
			if q := quote(); q.Cost == firm.Cost {
				t.Errorf("the old price is still quoted: %+v", q)
			}
		})
	}
}

func TestTheReleaseBeforeCanReadAFirmQuotesID(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Restart("AB", func(one *pocket.Node) { one.Config.Connector.Pairs[0].Firm.Duration = time.Hour })
	var firm client.Quote
	n.Eventually("a firm quote", func() bool {
		firm, _ = n.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:2", Amount: 100})
		return !firm.FirmUntil.IsZero()
	})
	if data, err := base64.RawURLEncoding.DecodeString(firm.ID); err != nil || wire.Decode(data, new(notes.Quote)) != nil {
		t.Errorf("it cannot read %q", firm.ID)
	}
	payAsQuoted(n, firm)
	n.Restart("A/wallet", func(*pocket.Node) {})
	payAsQuoted(n, firm)
}
