package notary

import (
	"maps"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// livesOfFoundings bounds a wallet's unfinished foundings for good, at so many times what one life
// allows. A faulty member can still complete any of them, and each then takes one of a ledger's charters.
const livesOfFoundings = 4

// signatureLives is how long a founding that a notary has signed counts as a seat. The other members keep the signature
// for pledgeFor from when it reaches them, which may be after the notary's own pledge has run out.
const signatureLives = 2 * pledgeFor

// seating remembers for which wallet a notary signed each founding, so that no
// wallet can take more than half of its seats, however often the notary restarts.
type seating struct {
	disk   store.Store
	signed map[protocol.CommitteeID]*signedFounding
}

type signedFounding struct {
	Committee protocol.CommitteeID
	Wallet    string
	thisLife  bool
	liveUntil protocol.Instant // Until when honest members may finish it without asking again.
}

func (f *signedFounding) Code(c *wire.Coder) { c.Fields(&f.Committee, &f.Wallet) }

func openSeating(disk store.Store) seating {
	g := seating{disk, map[protocol.CommitteeID]*signedFounding{}}
	disk.Scan([]byte{byte(store.Foundings)}, func(row []byte) {
		f := new(signedFounding)
		mustDecode(row, f)
		g.signed[f.Committee] = f
	})
	return g
}

// sign notes a founding under the wallet that last asked for it, which is the one whose share was checked.
// It needs no sync: a power cut forgives only the last few.
func (g seating) sign(now protocol.Instant, id protocol.CommitteeID, wallet string) {
	if f := g.signed[id]; f == nil || f.Wallet != wallet {
		g.signed[id] = &signedFounding{Committee: id, Wallet: wallet, thisLife: true}
		g.disk.Write(store.Change{Key: store.Foundings.Key(id), Value: wire.Encode(g.signed[id])})
	}
	g.signed[id].liveUntil = now.Add(signatureLives)
}

// taken is how many seats count against a limit. A wallet's count for half of it at most, or one that had
// a faulty member complete its unfinished foundings could shut out the rest. Those of unknown founders all count.
func (g seating) taken(seats map[protocol.CommitteeID]bool, limit int) (taken int) {
	founded := map[string]int{}
	for id := range seats {
		f := g.signed[id]
		if f != nil {
			founded[f.Wallet]++
		}
		if f == nil || founded[f.Wallet] <= (limit+1)/2 {
			taken++
		}
	}
	return taken
}

// hasShare reports whether a wallet may have a founding signed: it has founded fewer of the seats than are still
// free, and has not left too many unfinished. Any other founding that may be about to finish counts as a seat.
func (g seating) hasShare(now protocol.Instant, wallet string, id protocol.CommitteeID, seats []*seat, limit int) bool {
	finished := idsOf(seats)
	counted := maps.Clone(finished)
	var seated, open, lately int
	for _, f := range g.signed {
		if f.liveUntil > now && f.Committee != id {
			counted[f.Committee] = true
		}
		if f.Wallet != wallet {
			continue
		}
		if counted[f.Committee] {
			seated++
		}
		switch {
		case finished[f.Committee]:
		case f.thisLife:
			open, lately = open+1, lately+1
		default:
			open++
		}
	}
	// One that was signed for it before adds nothing to its unfinished, but it may have been given seats since.
	again := g.signed[id] != nil && g.signed[id].Wallet == wallet
	return seated < limit-g.taken(counted, limit) && (again || lately < limit && open < livesOfFoundings*limit)
}

func idsOf(seats []*seat) map[protocol.CommitteeID]bool {
	ids := map[protocol.CommitteeID]bool{}
	for _, s := range seats {
		ids[s.id] = true
	}
	return ids
}
