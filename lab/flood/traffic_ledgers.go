package flood

import (
	"slices"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

var (
	longestNote  = make([]byte, protocol.MaxNote)
	longestRoute = slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)
)

// escrow is one unit for the connector that the theft is aimed at, from each of our accounts in turn.
func (a *aim) escrow(n int, mode protocol.Mode, due protocol.Instant) *protocol.Prepare {
	p := &protocol.Prepare{
		Slot:  protocol.Slot{Payer: a.Accounts[n%len(a.Accounts)], Key: a.fresh()},
		Payee: a.Loop[1].Connector, Amount: 1, Terms: a.terms(mode, due),
	}
	if mode == protocol.Universal {
		p.Expiry = due
	}
	return p
}

// dust has the largest routes, from an origin that nobody knows. Half is atomic, which its payee cannot hand back before it falls due.
// A ledger limits the universal escrows that expire in one period, so the later ones expire at the end of the one before.
func (a *aim) dust(expiry protocol.Instant) source {
	boundary := protocol.InstantOf(expiry.Time().Truncate(book.DuePeriod))
	return anew(func(n int) wire.Value {
		p := a.escrow(n, protocol.Universal, expiry)
		if n%2 == 0 {
			p = a.escrow(n, protocol.Atomic, expiry)
		} else if n >= book.MaxDue {
			p = a.escrow(n, protocol.Universal, boundary-1)
		}
		p.Route = protocol.Route{Origin: "nobody", Letters: longestRoute}
		return a.request(p)
	})
}

// lapses are the smallest atomic escrows. Their ledger has to ask for all their verdicts at once.
func (a *aim) lapses() source {
	return anew(func(n int) wire.Value { return a.request(a.escrow(n, protocol.Atomic, a.end.Add(time.Second))) })
}

// forwards are dust that an honest connector has to pass on, with the largest routes, to another that has to hand it back.
func (a *aim) forwards() source {
	postbox, leg, due := protocol.NewPostbox(a.Key), a.Loop[0], a.end.Add(time.Second)
	price, _ := leg.Price(1)
	return anew(func(n int) wire.Value {
		mode := protocol.Atomic
		hops := []protocol.Hop{{Ledger: leg.From, Payee: leg.Connector, Amount: price}, {Ledger: leg.To, Payee: a.Loop[1].Connector, Amount: 1}}
		if n%2 == 0 {
			mode, hops[0].Expiry, hops[1].Expiry = protocol.Universal, due.Add(leg.Gap), due
		}
		p, _ := a.route(postbox, a.Accounts[n%len(a.Accounts)], a.terms(mode, due), hops)
		p.Route.Letters = append(p.Route.Letters, longestRoute[1:]...)
		return a.request(p)
	})
}

// voids lock no money, and are kept for good.
func (a *aim) voids() source {
	return anew(func(n int) wire.Value {
		return a.request(&protocol.Void{Slot: protocol.Slot{Payer: a.Accounts[n%len(a.Accounts)], Key: a.fresh()}, Note: longestNote})
	})
}

// claims are forged for an escrow that exists, where we can make one, and otherwise are for none.
func (a *aim) claims() source {
	var bait *protocol.Prepare
	if a.victim == a.Home {
		bait = a.escrow(0, protocol.Universal, a.end.Add(time.Second))
	}
	return replay(fill(func(i int) wire.Value {
		switch {
		case bait != nil && i == 0:
			return a.request(bait)
		case bait != nil && i%2 == 0:
			return a.request(&protocol.Claim{Escrow: bait.Slot.On(a.Home), Signature: a.forgery})
		case i%4 == 1:
			return a.request(&protocol.HandBack{Escrow: protocol.EscrowID(a.fresh())})
		}
		return a.request(&protocol.Claim{Escrow: protocol.EscrowID(a.fresh()), Signature: a.forgery})
	}))
}

// forgedVerdicts are sound but for their votes. Between them goes a genuine one, if we have heard any, a few thousand times over.
func (a *aim) forgedVerdicts() source {
	verdicts := make([]protocol.Verdict, 1<<11)
	for i := range verdicts {
		verdicts[i].Payment = protocol.PaymentID(a.fresh())
	}
	tree := protocol.NewTree(verdicts)
	many := &protocol.Verdicts{Seal: protocol.Seal{Committee: a.committee, Votes: a.forgedVotes()}}
	for i, v := range verdicts {
		many.Leaves = append(many.Leaves, protocol.Leaf{Payment: v.Payment, Path: tree.Path(i)})
	}
	one := &protocol.Verdicts{Seal: many.Seal, Leaves: many.Leaves[:1]}
	bursts := []burst{burstOf(a.request(many), many), cycle(a.request(one), one, a.request(a.forgedCharter()))}
	if heard := a.verdicts.Load(); heard != nil && len(heard.Leaves) > 0 {
		bursts = append(bursts, burstOf(a.request(&protocol.Verdicts{Seal: heard.Seal, Leaves: slices.Repeat(heard.Leaves[:1], 3000)})))
	}
	return replay(bursts...)
}

// reads are histories from the start, and searches for what is not there.
func (a *aim) reads() source {
	own := a.Name
	if a.victim == a.Home {
		own = a.Accounts[0]
	}
	return replay(fill(func(i int) wire.Value {
		return a.request([]wire.Value{
			&protocol.History{Limit: 1 << 20}, &protocol.History{Limit: 1 << 20, Backward: true}, &protocol.History{Account: own, Limit: 1 << 20},
			&protocol.Probe{Escrow: protocol.EscrowID(a.fresh())}, &protocol.Find{Payer: own, Key: a.fresh()},
			&protocol.Executions{Account: own, Before: protocol.Present},
		}[i%6])
	}))
}

// watches start from cursor 0. Some are replaced at once, and some are left time to stream.
func (a *aim) watches() source {
	restarts, n := cycle(&protocol.Watch{Held: true, Proofs: true}, &protocol.Watch{After: protocol.Present, Held: true}, &protocol.Watch{Proofs: true}), 0
	one := burstOf(&protocol.Watch{Proofs: true})
	return func() burst {
		n++
		if n%2 == 0 {
			return one
		}
		time.Sleep(50 * time.Millisecond)
		return restarts
	}
}

// detours go to a follower, to be passed on to the other replicas.
func (a *aim) detours() source {
	var messages []wire.Value
	for _, replica := range a.Network.Ledger(a.victim).Replicas {
		for _, inner := range []wire.Value{&protocol.Seek{}, &protocol.Compare{Names: make([]string, 1<<12)}} {
			messages = append(messages, &protocol.Relayed{From: a.Key.Public(), To: a.Network.Member(replica).Key, Message: wire.EncodeMessage(inner)})
		}
	}
	return replay(cycle(append(messages, &protocol.Seek{})...))
}
