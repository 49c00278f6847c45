// Package liquidity decides who may lock a connector's money on one ledger.
//
// An abort refunds everything, so griefing cannot be priced, only bounded. The
// bound is the one that switches put on a shared buffer: a bucket of payments
// may hold no more than a multiple of what is still free. However many buckets
// are greedy, something is left for the next. Within a bucket, parties are
// turned away in order of their reputation as it fills.
package liquidity

import (
	"math"
	"math/bits"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A Request is all that a connector knows of a payment that wants its money.
type Request struct {
	Origin           string // The sender's wallet. The link or the letter proves it.
	Destination      string // On the origin's word, as are the pseudonyms.
	Sender, Receiver uint64
	NextHop          string // Empty if we pay the receiver.
	Amount           protocol.Amount
	Wait             time.Duration    // How long the receiver may take.
	Due              protocol.Instant // The deadline, or our escrow's expiry. No party can keep the money for longer. Zero if unknown.
	Prompt           bool             // The terms say that no customer can delay it.
	Repeated         bool             // It was refused before, and has waited its turn.
}

// A Class is how long payments may keep money waiting. Each class has buckets of
// its own, so that a siege of one does not shut out the others.
type Class uint8

const (
	Brief Class = iota
	Long
	Prompt
	Classes
)

func (c Class) String() string { return [...]string{"brief", "long", "prompt"}[c] }

// Class is the class in which a request would be counted now.
func (p *Pool) Class(now protocol.Instant, r *Request) Class {
	switch {
	case r.Prompt && r.Wait <= promptBriefs*p.limits.Brief.Duration && p.prompt.allows(now, way{r.Origin, r.NextHop, r.Destination}, p.money):
		return Prompt
	case r.Wait > p.limits.Brief.Duration:
		return Long
	}
	return Brief
}

// A Kind is a way of grouping payments.
type Kind uint8

const (
	Corridor Kind = iota
	Origin
	Destination
	NextHop
	Everyone
	Proposals // Of one origin, and not yet backed by an escrow.
	Sender
	Receiver
	kinds
)

var kindNames = [kinds]string{"corridor", "origin", "destination", "next_hop", "everyone", "proposals", "sender", "receiver"}

func (k Kind) String() string { return kindNames[k] }

// width is how much each kind of bucket may hold, in halves of a corridor's
// limit. One full corridor must not fill the wider buckets that it is part of.
var width = [...]uint64{Corridor: 2, Origin: 4, Destination: 4, NextHop: 4, Everyone: 5}

// A corridor is quiet while it holds less than one part in this many of the free
// money. For it the wider buckets are twice as wide, or three besieged corridors,
// or one huge payment, would shut every newcomer out. An origin gets less of
// this than the rest, since it can invent destinations.
var quiet = [...]protocol.Amount{Origin: 32, Destination: 8, NextHop: 8, Everyone: 8}

// Heavy payments can come to hold more than a newcomer's whole limit, as the first in a corridor or as the free money
// shrinks. Whatever they hold, a corridor's light newcomers may have one part in this many of what is free.
// That is never more than one part in keptOfLimit of their limit, and never takes a bucket past the known parties' limit.
const keptLight, keptOfLimit = 16, 8

// A Pool rations one account. It does not know the balance: callers say what is free.
type Pool struct {
	limits config.Limits
	buckets
	held      [Classes]protocol.Amount
	money     protocol.Amount // Free or held, at the last request.
	unweighed []*Allotment    // See weigh.
	demand    demand
	prompt    standing
	records
}

// New returns a pool in which nobody has a record. Records that it saves are good only under the same secret.
func New(limits config.Limits, secret protocol.Hash) *Pool {
	return &Pool{
		limits: limits.OrDefaults(), prompt: newStanding(), records: newRecords(secret),
		buckets: buckets{map[laneKey]*lane{}, map[bucketKey]*holding{}, map[party]holding{}},
	}
}

// SetLimits changes the limits for requests from now on.
func (p *Pool) SetLimits(limits config.Limits) { p.limits = limits.OrDefaults() }

// A Decision is a pool's answer to a request.
type Decision struct {
	Allotment  *Allotment // Nil if refused.
	Reputation Reputation
	Full       Kind // If refused, the bucket that had no room.
	// Share is the most that a newcomer could get in the same buckets. Nothing
	// about the request's own two parties enters into it.
	Share protocol.Amount
}

// maxProposals bounds one origin's open proposals, however small.
const maxProposals = 4096

// Admit decides on a request for some of the free money.
func (p *Pool) Admit(now protocol.Instant, r Request, free protocol.Amount) Decision {
	p.money = free + p.Held()
	p.weigh()
	d := p.admit(now, &r, free)
	if d.Allotment == nil && p.Class(now, &r) == Prompt {
		// A wallet that stalls can fill this class for a while, and being prompt must never make a payment worse off.
		share := d.Share
		r.Prompt = false
		d = p.admit(now, &r, free)
		d.Share = max(d.Share, share)
	}
	if d.Allotment == nil && !r.Repeated {
		p.asked.add(now, partyOf(&p.secret, Sender, 0, r.Origin, r.Sender), float64(r.Amount))
	}
	return d
}

func (p *Pool) admit(now protocol.Instant, r *Request, free protocol.Amount) Decision {
	a := p.draft(now, r)
	free = p.freeFor(now, a.class, free)
	d := Decision{Share: free}
	if !p.limits.Off {
		d = p.judge(now, &a, free)
		if d.Full != kinds {
			return d
		}
	}
	a.heavy, a.onSendersWord = d.Reputation == Heavy || d.Reputation == Newcomer && r.Amount > free/lightness, d.Reputation == knownSender
	d.Allotment = new(a)
	p.count(d.Allotment, 1)
	return d
}

func (p *Pool) judge(now protocol.Instant, a *Allotment, free protocol.Amount) Decision {
	held := &[kinds]holding{Sender: p.parties[a.sender], Receiver: p.parties[a.receiver]}
	for kind, h := range a.buckets {
		held[kind] = *h
	}
	room := func(s Reputation, light bool) (least protocol.Amount, full Kind) {
		least = protocol.MaxAmount
		for kind, w := range width {
			limit := percent(free, p.percentage(s)*w/2)
			left := limit - held[kind].amount
			if Kind(kind) != Corridor {
				left = max(left, min(left+limit, free/quiet[kind]-held[Corridor].amount))
			}
			if light {
				kept := min(free/keptLight, percent(free, p.percentage(s))/keptOfLimit)
				highest := percent(free, p.percentage(knownSender)*w/2)
				left = max(left, min(limit-held[kind].light(), kept-held[Corridor].light(), highest-held[kind].amount))
			}
			if left < least {
				least, full = left, Kind(kind)
			}
		}
		return least, full
	}
	heavy, _ := room(Heavy, false)
	light, _ := room(Newcomer, held[Corridor].allotments > 0)
	if held[Corridor].allotments > 0 {
		light = min(light, free/lightness)
	}
	d := Decision{Share: max(heavy, light, 0), Reputation: p.reputation(now, a, held, free)}
	if !p.mayPropose(now, a, free) {
		d.Full = Proposals
		return d
	}
	left, full := room(d.Reputation, d.Reputation == Newcomer && a.amount <= free/lightness)
	if a.amount > left {
		// A record is put at stake only when the payment needs it.
		if s, ok := p.vouch(now, a, held, d.Reputation); ok {
			d.Reputation = s
			left, full = room(s, false)
		}
	}
	d.Full = kinds
	if a.amount > left {
		d.Full = full
	}
	return d
}

// Passing reports whether an amount would be admitted if nothing else were held, and so is worth waiting for.
func (p *Pool) Passing(amount, free protocol.Amount) bool {
	money := free + p.Held()
	return amount <= money && (p.limits.Off || amount <= percent(money, p.percentage(Newcomer)))
}

// FitsAlone is Passing for a payment that is not to wait for the reserve for prompt payments to lapse.
func (p *Pool) FitsAlone(now protocol.Instant, r Request, free protocol.Amount) bool {
	p.money = free + p.Held()
	return p.Passing(r.Amount, free-p.reserve(now, p.Class(now, &r), p.money))
}

// Held is what all the open allotments come to.
func (p *Pool) Held() protocol.Amount { return p.held[Brief] + p.held[Long] + p.held[Prompt] }

// mayPropose bounds what a wallet can set aside without locking anything of its own.
func (p *Pool) mayPropose(now protocol.Instant, a *Allotment, free protocol.Amount) bool {
	s, h := Newcomer, a.buckets[Proposals]
	if p.debt.get(now, a.proposer) > penalty*lapses*float64(free) {
		s = Suspect
	}
	return h.allotments < maxProposals && h.amount+a.amount <= percent(free, p.percentage(s))
}

func (p *Pool) percentage(s Reputation) uint64 {
	l := &p.limits
	return uint64([...]int{Suspect: l.Suspect, Heavy: l.Heavy, Newcomer: l.Newcomer, knownSender: l.Known, knownReceiver: l.Known}[s])
}

// mostLimit leaves room to double a limit.
const mostLimit = math.MaxInt64 / 2

// percent rounds up. A limit is on a sum of payments, so it may be more than one payment can move.
func percent(a protocol.Amount, n uint64) protocol.Amount {
	hi, lo := bits.Mul64(uint64(max(a, 0)), n)
	quotient, remainder := lo/100, lo%100
	if hi >= 100 {
		return mostLimit
	} else if hi > 0 {
		quotient, remainder = bits.Div64(hi, lo, 100)
	}
	return protocol.Amount(min(quotient, mostLimit-1) + min(remainder, 1))
}
