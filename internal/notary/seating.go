package notary

import (
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// livesOfFoundings bounds a wallet's unfinished foundings for good, at so many times what one life
// allows. A faulty member can still complete any of them, and each then takes one of a ledger's charters.
const livesOfFoundings = 4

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
func (g seating) sign(id protocol.CommitteeID, wallet string) {
	if f := g.signed[id]; f == nil || f.Wallet != wallet {
		g.signed[id] = &signedFounding{id, wallet, true}
		g.disk.Write(store.Change{Key: store.Foundings.Key(id), Value: wire.Encode(g.signed[id])})
	}
}

// taken is how many seats count against a limit. A wallet's count for half of it at most, or one that had
// a faulty member complete its unfinished foundings could shut out the rest. Those of unknown founders all count.
func (g seating) taken(seats []*seat, limit int) (taken int) {
	founded := map[string]int{}
	for _, s := range seats {
		f := g.signed[s.id]
		if f != nil {
			founded[f.Wallet]++
		}
		if f == nil || founded[f.Wallet] <= (limit+1)/2 {
			taken++
		}
	}
	return taken
}

// hasShare reports whether a wallet may have a founding signed: it has founded
// fewer of the seats than are still free, and has not left too many unfinished.
func (g seating) hasShare(wallet string, id protocol.CommitteeID, seats []*seat, limit int) bool {
	finished := map[protocol.CommitteeID]bool{}
	for _, s := range seats {
		finished[s.id] = true
	}
	var seated, open, lately int
	for _, f := range g.signed {
		switch {
		case f.Wallet != wallet:
		case finished[f.Committee]:
			seated++
		case f.thisLife:
			open, lately = open+1, lately+1
		default:
			open++
		}
	}
	// One that was signed for it before adds nothing to its unfinished, but it may have been given seats since.
	again := g.signed[id] != nil && g.signed[id].Wallet == wallet
	return seated < limit-g.taken(seats, limit) && (again || lately < limit && open < livesOfFoundings*limit)
}
