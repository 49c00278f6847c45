package standby_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const manyWallets = 200

// startAmongMany is start in a network that also has the wallets W0/wallet and so on.
func startAmongMany(t *testing.T) *process {
	d := &config.Directory{Members: []config.Member{{Name: "C", Role: config.Connector, Standby: "there"}}}
	ids := []string{"A", "B"}
	for i := range manyWallets {
		ids = append(ids, fmt.Sprint("W", i))
		d.Members = append(d.Members, config.Member{Name: ids[2+i] + "/wallet", Role: config.Wallet, Ledger: ids[2+i]})
	}
	for _, id := range ids {
		d.Ledgers, d.Members = append(d.Ledgers, config.Ledger{ID: id}), append(d.Members, config.Member{Name: id + "/0", Role: config.Replica, Ledger: id})
	}
	for i := range d.Members {
		d.Members[i].Key[0], d.Members[i].Key[1] = byte(i), byte(i>>8+1)
	}
	if err := d.Index(); err != nil {
		t.Fatal(err)
	}
	return startAs(t, &config.Node{Network: d, Duty: config.Duty{Second: true}})
}

func (p *process) round() node.Effects { return p.last().duty.Ready(protocol.InstantOf(time.Now())) }

func (p *process) relieve() {
	p.tell("A/0", &protocol.Leading{Term: 1})
	p.tell("A/0", &protocol.TakeOver{Now: 5, Relieves: true})
	p.tell("A/0", &protocol.Leading{Term: 1})
}

// called returns the wallets that a round sends to, by whether they are to keep their links.
func called(e node.Effects) (kept, hungUp []string) {
	for _, s := range e.Send {
		if m, ok := s.Message.(*protocol.Unwatch); ok && m.HangUp {
			hungUp = append(hungUp, s.To)
		} else if s.To[0] == 'W' {
			kept = append(kept, s.To)
		}
	}
	return kept, hungUp
}

func TestASuccessorGreetsItsPartnersCallersAtOnceAndTheRestSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startAmongMany(t)
		p.tell("C", &protocol.Callers{Wallets: []string{"W150/wallet"}})
		p.tell("C", &protocol.Callers{Wallets: []string{"W199/wallet"}})
		p.tell("C", node.Down{})
		p.relieve()
		e := p.round()
		kept, all := called(e)
		if !slices.Equal(kept, []string{"W150/wallet", "W199/wallet"}) || len(all) > 4 {
			t.Fatalf("it greets %d wallets at once, and calls %d more", len(kept), len(all))
		}
		for e.Wake != 0 {
			time.Sleep(time.Until(e.Wake.Time()))
			e = p.round()
			_, more := called(e)
			all = append(all, more...)
		}
		if slices.Sort(all); len(slices.Compact(all)) != manyWallets-2 {
			t.Errorf("it has called only %d of the others", len(all))
		}
	})
}

func TestASuccessorThatCannotTellWhoCalledGreetsEverybodyAtOnce(t *testing.T) {
	for name, before := range map[string]func(*process){
		"never told": func(p *process) { p.tell("C", &protocol.Venues{}) },
		"told long ago": func(p *process) {
			p.tell("C", &protocol.Callers{})
			time.Sleep(time.Minute)
			p.tell("C", node.Down{})
		},
		"told by another": func(p *process) { p.tell("W1/wallet", &protocol.Callers{}) },
		"told before its own spell": func(p *process) {
			p.tell("C", &protocol.Callers{})
			p.relieve()
			p.tell("A/0", &protocol.Outranked{Rank: 9})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := startAmongMany(t)
				before(p)
				p.relieve()
				if kept, _ := called(p.round()); len(kept) != manyWallets {
					t.Errorf("it greets %d wallets", len(kept))
				}
			})
		})
	}
}

func TestAnActiveNodeNamesItsCallersOnEachLinkWithItsPartner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startAmongMany(t)
		p.takeOver(5)
		expect := func(from string, input any, want ...string) {
			t.Helper()
			p.tell(from, input)
			var named []string
			for _, s := range p.round().Send {
				if m, ok := s.Message.(*protocol.Callers); ok && s.To == "C/1" {
					named = append(named, m.Wallets...)
				}
			}
			if !slices.Equal(named, want) {
				t.Errorf("after %T from %s it names %v, not %v", input, from, named, want)
			}
		}
		expect("W1/wallet", &protocol.WatchListing{})
		expect("C/1", &protocol.Venues{}, "W1/wallet")
		expect("W2/wallet", &protocol.WatchListing{}, "W2/wallet")
		expect("W2/wallet", &protocol.WatchListing{})
		expect("C/1", &protocol.Venues{})
		expect("C/1", node.Down{})
		expect("C/1", &protocol.Venues{}, "W1/wallet", "W2/wallet")
	})
}
