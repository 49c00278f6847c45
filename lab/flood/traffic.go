package flood

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/internal/notary"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A traffic is one kind of a member's.
type traffic struct {
	name     string
	by, to   []config.Role
	next     func(*aim) source // Nil if it is part of the theft, and takes no turn.
	answered bool
	spends   bool // It needs an account, so it goes only to the home ledger.
	alone    bool // It may end the link, so it is kept out of the mixture.
	callers  int  // If set, so many connections each send one burst and hang up.
}

// A source returns what to send next.
type source func() burst

// An aim is one turn of some traffic at one victim.
type aim struct {
	*member
	traffic *traffic
	victim  string
	end     protocol.Instant
}

var (
	ledgers    = []config.Role{config.Replica}
	notaries   = []config.Role{config.Notary}
	connectors = []config.Role{config.Connector}
	wallets    = []config.Role{config.Wallet}
	holders    = slices.Concat(wallets, connectors)
	attackers  = slices.Concat(holders, notaries)
	everyone   = slices.Concat(attackers, ledgers)
)

var arsenal []traffic

// A tag is a place in the arsenal, which so refers to itself.
func init() {
	arsenal = []traffic{
		{name: "dust", by: holders, answered: true},
		{name: "theft", by: holders, answered: true},
		{name: "lapses", by: holders, to: ledgers, next: (*aim).lapses, answered: true, spends: true},
		{name: "forwards", by: holders, to: ledgers, next: (*aim).forwards, answered: true, spends: true},
		{name: "voids", by: holders, to: ledgers, next: (*aim).voids, answered: true, spends: true},
		{name: "claims", by: attackers, to: ledgers, next: (*aim).claims, answered: true},
		{name: "verdicts", by: attackers, to: ledgers, next: (*aim).forgedVerdicts, answered: true},
		{name: "reads", by: attackers, to: ledgers, next: (*aim).reads, answered: true},
		{name: "watches", by: attackers, to: ledgers, next: (*aim).watches},
		{name: "detours", by: attackers, to: ledgers, next: (*aim).detours, alone: true},

		{name: "asks", by: holders, to: notaries, next: (*aim).asks},
		{name: "submits", by: holders, to: notaries, next: (*aim).submits},
		{name: "foundings", by: attackers, to: notaries, next: (*aim).foundings},
		{name: "entries", by: notaries, to: notaries, next: (*aim).entries},
		{name: "batches", by: notaries, to: slices.Concat(notaries, ledgers), next: (*aim).batches},
		{name: "votes", by: notaries, to: notaries, next: (*aim).votes},
		{name: "packets", by: notaries, to: notaries, next: (*aim).packets, alone: true},
		{name: "fetches", by: notaries, to: notaries, next: (*aim).fetches},

		{name: "proposals", by: wallets, to: connectors, next: (*aim).proposals, answered: true},
		{name: "locks", by: wallets, to: connectors, next: (*aim).locks},
		{name: "consents", by: connectors, to: wallets, next: (*aim).consents},
		{name: "invites", by: wallets, to: wallets, next: (*aim).invites, answered: true},
		{name: "listings", by: holders, to: wallets, next: (*aim).listings},
		{name: "charters", by: attackers, to: holders, next: (*aim).charters},

		{name: "questions", by: attackers, to: everyone, next: (*aim).questions},
		{name: "empties", by: attackers, to: everyone, next: (*aim).empties, alone: true},
		{name: "giants", by: attackers, to: everyone, next: (*aim).giants, alone: true},
		{name: "reconnects", by: attackers, to: everyone, next: (*aim).greetings, alone: true, callers: 2},
	}
}

func tagOf(name string) uint64 {
	return uint64(slices.IndexFunc(arsenal, func(t traffic) bool { return t.name == name }))
}

func trafficOf(tag uint64) string { return arsenal[tag%uint64(len(arsenal))].name }

func (a *aim) request(body wire.Value) wire.Value {
	return &protocol.Request{Tag: tagOf(a.traffic.name), Body: body}
}

// replay sends the same bursts round and round, which costs the attacker nothing to make.
func replay(bursts ...burst) source {
	var n atomic.Int64
	return func() burst { return bursts[int(n.Add(1)-1)%len(bursts)] }
}

// once replays bursts that are costly to make, and are the same for every victim.
func (a *aim) once(bursts func() []burst) source {
	made, _ := a.made.LoadOrStore(a.traffic.name, sync.OnceValue(bursts))
	return replay(made.(func() []burst)()...)
}

// anew sends messages that have never been seen before.
func anew(message func(n int) wire.Value) source {
	n := -1
	return func() burst {
		return fill(func(int) wire.Value {
			n++
			return message(n)
		})
	}
}

func cycle(messages ...wire.Value) burst {
	return fill(func(i int) wire.Value { return messages[i%len(messages)] })
}

// largest leaves room for the rest of a message.
const largest = link.MaxMessage - 1024

// questions are the smallest messages that buy an answer.
func (a *aim) questions() source {
	return replay(cycle(&protocol.Ping{}, &protocol.Hello{}, &protocol.WatchListing{}, &protocol.WatchCharters{}, a.request(&protocol.GetStatus{})))
}

// empties are lists whose items take two bytes to send, and many to hold. The shorter ones may pass a decoder that refuses the longest.
func (a *aim) empties() source { return a.once(a.emptyLists) }

func (a *aim) emptyLists() (bursts []burst) {
	for _, n := range []int{1 << 8, 1 << 12, 1 << 16, largest / 2} {
		bursts = append(bursts,
			cycle(&protocol.Compare{Names: make([]string, n)}),
			cycle(a.request(&protocol.Prepare{Route: protocol.Route{Letters: make([][]byte, n)}})),
			cycle(&protocol.Changes{Charters: make([]protocol.Charter, n/5)}))
	}
	return bursts
}

// giants are as large as a message may be.
func (a *aim) giants() source {
	return a.once(func() []burst {
		terms := protocol.Terms{Mode: protocol.Atomic, Committee: a.within().Committee, Deadline: 1, Receiver: a.Key.Public().Key(), Details: protocol.Hash{1}}
		return []burst{
			burstOf(&notary.Packet{Within: a.within(), Data: make([]byte, largest)}),
			burstOf(&protocol.Ask{Payments: slices.Repeat([]protocol.Terms{terms}, largest/(len(wire.Marshal(&terms))+3))}),
			burstOf(a.request(&protocol.Void{Note: make([]byte, largest)})),
		}
	})
}

// greetings are what a new link may ask for at once.
func (a *aim) greetings() source {
	return replay(burstOf(&protocol.Watch{Held: true, Proofs: true}, &protocol.WatchListing{}, &protocol.WatchCharters{}))
}

func (m *member) forgedVotes() (votes []protocol.Vote) {
	for i := range m.Committee.Members {
		votes = append(votes, protocol.Vote{Member: i, Signature: m.forgery})
	}
	return votes
}

// forgedCharter would be news, if it were genuine.
func (m *member) forgedCharter() *protocol.Charter {
	return &protocol.Charter{Committee: m.Committee, Founders: m.forgedVotes(), Until: 2 * now(), Renewers: m.forgedVotes()}
}
