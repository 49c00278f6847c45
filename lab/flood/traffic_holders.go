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
	leg := a.Loop[a.victimsLeg()]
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

func (a *aim) victimsLeg() int {
	if a.victim == a.Loop[1].Connector {
		return 1
	}
	return 0
}

// locks are in order, and are never paid for. Most are dust, and some as large as the connector might lock.
func (a *aim) locks() source {
	leg, postbox, key := a.Loop[a.victimsLeg()], protocol.NewPostbox(a.Key), a.Network.Member(a.victim).Key
	return anew(func(n int) wire.Value {
		amount, alias := protocol.Amount(1), a.serial.Add(1)
		if n%64 == 0 {
			amount <<= n / 64 % 32
		}
		price, _ := leg.Price(amount)
		return postbox.Attempt(&protocol.Plan{
			Origin: a.Name, Terms: a.terms(protocol.Atomic, now().Add(10*time.Second)), Slot: protocol.Slot{Key: a.fresh()},
			First: protocol.Hop{Ledger: leg.From, Payee: a.victim, Amount: price}, Readers: []protocol.PublicKey{key, key},
			Legs: []protocol.Leg{{
				Out:         protocol.Hop{Ledger: leg.To, Payee: "0", Amount: amount},
				Destination: a.Network.Ledgers[n%len(a.Network.Ledgers)].ID, Sender: alias, Receiver: alias, Consent: &key,
			}},
		}).Locks[0]
	})
}

// consents are for escrows that will never come, and are as long as a wallet keeps.
func (a *aim) consents() source {
	proof := protocol.Proof{Path: make([]protocol.Hash, protocol.MaxPath), Signature: a.forgery}
	for i := range proof.Path {
		proof.Path[i] = a.fresh()
	}
	return anew(func(int) wire.Value {
		return &protocol.Consented{Payment: protocol.PaymentID(a.fresh()), Consent: protocol.Consent{Key: a.Key.Public(), Proof: proof}}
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
		terms.Receiver, terms.Details = victim.Key.Key(), details.Digest()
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
	return func() burst {
		l := a.listing(protocol.MaxPairs)
		forged := *l
		forged.Issued, forged.Signature = 2*now(), a.forgery
		return cycle(l, &forged, &protocol.Unwatch{}, &protocol.WatchMarket{}, &protocol.Hearsay{Lister: a.Connectors[0], Listing: forged}, &protocol.Progress{Refusal: protocol.Refusal(strings.Repeat("x", 64))})
	}
}

// charters are forged, and come with the plea that wallets hold back.
func (a *aim) charters() source {
	forged := a.forgedCharter()
	return replay(cycle(forged), burstOf(&protocol.Charters{Charters: slices.Repeat([]protocol.Charter{*forged}, 1000), Willing: true, Behind: true}))
}
