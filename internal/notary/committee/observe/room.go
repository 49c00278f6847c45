package observe

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
)

const (
	// undecidedRoom is shared among the callers' payments that the log has not decided. One alone may have half.
	undecidedRoom = 1 << 16
	// keptRoom is divided equally among wallets, for their answers. A question that finds no room is only
	// asked again, but an answer that finds none may be the last to come in time.
	keptRoom = 1 << 16
	// fewestParts keeps a wallet's part of that far below what it may have of the shared room.
	fewestParts = 16
)

// A berth is the room that one undecided payment holds.
type berth struct {
	room   *flow.Room
	holder string
}

// holder is whose room a caller uses. A ledger's replicas have one between them, since their firm lists as many as it likes.
func holder(network *config.Directory, caller string) string {
	if m := network.Member(caller); m != nil && m.Role == config.Replica {
		return "ledger " + m.Ledger
	}
	return caller
}

func (o *Observer) holder(caller string) string { return holder(o.member.Ledgers.Network, caller) }

// berthFor returns where a caller's next payment would go, or nil if there is no room for it. Last is where one has gone, or nil.
func (o *Observer) berthFor(by Source, last *berth) *berth {
	if last == nil || last.room != &o.undecided {
		last = &berth{&o.undecided, o.holder(by.Name)}
	}
	switch {
	case !o.hasRation(by):
	case o.undecided.Fits(last.holder, 1):
		return last
	case by.Lane == Answers && o.Undecided(by.Name) < o.Part(by.Name, keptRoom):
		return &berth{&o.kept, last.holder}
	}
	return nil
}

// Part is a caller's part of a room that is divided equally among the wallets. Any other caller has none.
func (o *Observer) Part(caller string, room int) int {
	network := o.member.Ledgers.Network
	if !network.Is(caller, config.Wallet) {
		return 0
	}
	return room / max(len(network.Ledgers), fewestParts)
}

func (o *Observer) hasRoom(by Source) bool { return o.berthFor(by, nil) != nil }

// Undecided is how many of the payments that a caller, or its ledger, started the log has yet to decide.
func (o *Observer) Undecided(caller string) int {
	holder := o.holder(caller)
	return o.undecided.Held(holder) + o.kept.Held(holder)
}
