package flood

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// proposals are in order, each from new parties, so that the connector sets money aside for as many as it will.
func (a *aim) proposals() source {
	leg := a.Loop[0]
	if a.victim == a.Loop[1].Connector {
		leg = a.Loop[1]
	}
	return anew(func(n int) wire.Value {
		amount, alias := protocol.Amount(1)<<(n%12), a.serial.Add(1)
		price, _ := leg.Price(amount)
		return &protocol.Propose{
			Tag: tagOf("proposals"), Terms: a.terms(protocol.Atomic, now().Add(10*time.Second)),
			In: protocol.Hop{Ledger: leg.From, Payee: a.victim, Amount: price},
			Leg: protocol.Leg{
				Out:         protocol.Hop{Ledger: leg.To, Payee: "0", Amount: amount},
				Destination: a.Network.Ledgers[n%len(a.Network.Ledgers)].ID, Sender: alias, Receiver: alias,
			},
		}
	})
}

// invites name accounts that the victim has to look up. Every other is a withdrawal, which it has to bar and sign for.
func (a *aim) invites() source {
	victim := a.Network.Member(a.victim)
	return anew(func(n int) wire.Value {
		details := protocol.Details{
			Sender: protocol.Address{Ledger: a.Home, Account: a.Accounts[0]}, Receiver: protocol.Address{Ledger: victim.Ledger, Account: fmt.Sprint("x", n)},
			Amount: 1, Nonce: a.fresh(),
		}
		terms := a.terms(protocol.Atomic, now().Add(10*time.Second))
		terms.Receiver, terms.Details = victim.Key, details.Digest()
		if n%2 == 0 {
			return &protocol.Invite{Tag: tagOf("invites"), Terms: terms, Details: details}
		}
		return &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details, Ledgers: a.Ledgers}}
	})
}

// listing is a genuine price list. It is too dear to be used, since a payment that chose an attacker would count for no mark.
func (m *member) listing(pairs int) *protocol.Listing {
	l, ledgers := &protocol.Listing{Issued: now(), Trust: m.Trust.Keys()}, m.Network.Ledgers
	for i := range pairs {
		from, to := i%len(ledgers), (i+1+i/len(ledgers))%len(ledgers)
		l.Pairs = append(l.Pairs, protocol.Pair{From: ledgers[from].ID, To: ledgers[to].ID, Num: 1 << 20, Den: 1, Fee: 1 << 32})
	}
	l.Signature = m.Key.Sign(l.Statement())
	return l
}

// listings are each newer than the last, so that the victim has to work out its routes again.
func (a *aim) listings() source {
	inquiry := &protocol.Inquiry{Connectors: slices.Repeat(a.Connectors, 128)}
	return func() burst {
		l := a.listing(protocol.MaxPairs)
		forged := *l
		forged.Issued, forged.Signature = 2*now(), a.forgery
		return cycle(l, &forged, inquiry, &protocol.Hearsay{Lister: a.Connectors[0], Listing: forged}, &protocol.Progress{Refusal: protocol.Refusal(strings.Repeat("x", 64))})
	}
}

// charters are forged, and come with the plea that wallets hold back.
func (a *aim) charters() source {
	forged := a.forgedCharter()
	return replay(cycle(forged), burstOf(&protocol.Charters{Charters: slices.Repeat([]protocol.Charter{*forged}, 1000), Willing: true, Behind: true}))
}
