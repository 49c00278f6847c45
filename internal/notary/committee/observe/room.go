package observe

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

const (
	// AcceptanceRoom is each wallet's own, for its acceptances that the log has not decided, by their weights. An honest wallet
	// never fills it: it has MaxAccepted unsettled at most, and the others have settled on this member's fast votes.
	AcceptanceRoom = protocol.MaxAccepted + MaxVoted
	// A member casts no fast vote for a wallet that holds more than MaxVoted of that room.
	MaxVoted = 1 << 15

	// undecidedRoom is shared among the callers' other payments that the log has not decided. One alone may have half.
	// A question that finds no room is asked again, and a payment whose decline finds none lapses at its deadline.
	undecidedRoom = 1 << 16
	// keptRoom is divided equally among wallets, for their declines.
	keptRoom = 1 << 16
	// fewestParts keeps a wallet's part of that far below what it may have of the shared room.
	fewestParts = 16
)

// A berth is the room that one undecided payment holds.
type berth struct {
	room   *flow.Room
	holder string
	size   int
}

// Dropped counts what a member has ignored for want of room, ration or its caller's allowance.
type Dropped struct{ Answers, Questions uint64 }

// holder is whose room a caller uses. A ledger's replicas have one between them, since their firm lists as many as it likes.
func holder(network *config.Directory, caller string) string {
	if m := network.Member(caller); m != nil && m.Role == config.Replica {
		return "ledger " + m.Ledger
	}
	return caller
}

func (o *Observer) holder(caller string) string { return holder(o.member.Ledgers.Network, caller) }

// berthFor returns where a caller's next payment would go, or nil if there is no room for it. The weight is that
// of a wallet's acceptance, and otherwise zero. Last is where one of the caller's has gone, or nil.
func (o *Observer) berthFor(by Source, weight int, last *berth) *berth {
	var b berth
	if last != nil {
		b.holder = last.holder
	} else {
		b.holder = o.holder(by.Name)
	}
	switch {
	case o.rationed && o.member.Ration.source(b.holder, weight > 0) == nil:
		return nil
	case weight > 0 && o.accepted.Held(b.holder)+weight <= AcceptanceRoom:
		b.room, b.size = &o.accepted, weight
	case weight > 0, o.payments.used-o.accepted.Total() >= maxPayments:
		return nil
	case o.undecided.Fits(b.holder, 1):
		b.room, b.size = &o.undecided, 1
	case by.Lane == Answers && o.undecided.Held(b.holder)+o.kept.Held(b.holder) < o.Part(by.Name, keptRoom):
		b.room, b.size = &o.kept, 1
	default:
		return nil
	}
	if last != nil && *last == b {
		return last
	}
	return &berth{b.room, b.holder, b.size}
}

// MayVote reports whether a wallet's payments may settle ahead of the log, which alone frees their room.
func (o *Observer) MayVote(wallet string) bool { return o.accepted.Held(wallet) <= MaxVoted }

// overflowLeft is the weight of acceptances that a wallet may put in line beyond maxUnchecked. They must
// fit its room, and its ledger must have counted them, or a thief's forgeries could take hours to clear.
func (o *Observer) overflowLeft(wallet string) int {
	return min(AcceptanceRoom-o.accepted.Held(wallet), protocol.HeaviestAcceptance*o.member.Credit.left(wallet)) - o.overflow.Held(wallet)
}

// Part is a caller's part of a room that is divided equally among the wallets. Any other caller has none.
func (o *Observer) Part(caller string, room int) int {
	network := o.member.Ledgers.Network
	if !network.Is(caller, config.Wallet) {
		return 0
	}
	return room / max(len(network.Ledgers), fewestParts)
}

func (o *Observer) hasRoom(by Source) bool { return o.berthFor(by, 0, nil) != nil }

// Undecided is how many of the payments that a caller, or its ledger, started the log has yet to decide.
func (o *Observer) Undecided(caller string) int {
	holder := o.holder(caller)
	return o.undecided.Held(holder) + o.kept.Held(holder) + o.accepted.Held(holder)
}
