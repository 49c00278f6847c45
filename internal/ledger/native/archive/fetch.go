package archive

import (
	"errors"
	"slices"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A replica fetches the volumes that it never had from its peers, so that to replace each replica in turn loses none.
// One small piece is on its way at a time, since the log shares the link.

const (
	pieceBytes = 64 << 10
	pieceTicks = 300 // After which a peer is given up.
	maxSpans   = 1024
)

func init() {
	wire.Register[Want](230)
	wire.Register[Lent](231)
}

// Want asks another replica for a piece of a volume. With no volume named, any will do that has some of what is lacking.
type Want struct {
	Nonce uint64
	At    segment.Place
	Lacks []span
	Skip  []string // Volumes of that replica's that have proved to be damaged.
}

func (m *Want) Code(c *wire.Coder) { c.Fields(&m.Nonce, &m.At, wire.List(&m.Lacks), &m.Skip) }
func (s *span) Code(c *wire.Coder) { c.Fields(&s.After, &s.Last) }

// Lent answers Want. The piece names no volume if there is none to be had.
type Lent struct {
	Nonce uint64
	Piece segment.Piece
	// The first piece says in which era the lender has proven the volume, and whether only by its operator's word.
	Era     protocol.EraID
	Vouched bool
}

func (m *Lent) Code(c *wire.Coder) { c.Fields(&m.Nonce, &m.Piece, &m.Era, &m.Vouched) }

// A fetch goes round the peers, and stays with each for as long as that has something.
type fetch struct {
	peers  []string // Those that are left. The first is being asked.
	skip   []string // Its volumes that were of no use.
	offer  *Lent    // The first piece of the volume that it last lent.
	want   Want
	waited int  // In ticks.
	broken bool // The last that a peer sent was a piece, so it may have more.
}

// askPeer asks the present one. With none left, the keeper rests.
func (k *Keeper) askPeer(at segment.Place) {
	f := &k.fetch
	if len(f.peers) == 0 {
		if !f.broken {
			k.unlent = k.lacks
		}
		if k.missed, k.stage = nil, idle; !k.Lacking() {
			return // Those have been moved away from every replica.
		}
		k.stage, k.rest = resting, restTicks
		if k.unproven > 0 {
			k.complain(`some volumes of an earlier release or an abandoned era are not read, since nothing shows that they are this ledger's: bring back any later ones that were moved away, or else run "relay archive adopt"`, k.lacks)
		}
		k.complain("the archive has never had some cursors, and no other replica has them now: bring those volumes here, or if they are safe elsewhere, remove the file "+lacksFile, k.lacks)
		return
	}
	k.stage, f.waited = fetching, 0
	f.want = Want{Nonce: f.want.Nonce + 1, At: at}
	if at.Volume == "" {
		f.want.Lacks = slices.Concat(k.lacks[:min(len(k.lacks), maxSpans)], k.missed)
		f.want.Skip = slices.Concat(f.skip, k.shipping.bad[:min(len(k.shipping.bad), maxSpans)]) // The peer may have the same store.
	}
	k.Out.Send(f.peers[0], new(f.want))
}

func (k *Keeper) nextPeer() {
	k.fetch.peers, k.fetch.skip = k.fetch.peers[1:], nil
	k.askPeer(segment.Place{})
}

// skipVolume asks the same peer for its others.
func (k *Keeper) skipVolume() {
	f := &k.fetch
	if f.skip = append(f.skip, f.offer.Piece.Volume); len(f.skip) > maxSpans {
		k.nextPeer()
		return
	}
	k.askPeer(segment.Place{})
}

func (k *Keeper) awaits(peer string) bool { return k.stage == fetching && k.fetch.peers[0] == peer }

// A stored is the result of the job that writes a piece.
type stored struct {
	next segment.Place
	err  error
}

func (k *Keeper) hearLent(m *Lent) {
	p, asked := &m.Piece, k.fetch.want.At
	if m.Nonce != k.fetch.want.Nonce {
		return
	}
	first, v := asked.Volume == "", k.View()
	if !first && p.Place != asked {
		k.skipVolume()
		return
	}
	if p.Volume == "" || first && p.Volume == k.fetched || slices.Contains(k.fetch.skip, p.Volume) {
		k.fetch.broken = false
		k.nextPeer()
		return
	}
	k.fetch.broken = true
	if k.stage, k.busy = working, 0; first {
		k.fetch.offer = m
	}
	offer := k.fetch.offer
	k.Out.Do(func() (any, error) { return k.store(&v, offer, p), nil })
}

// store is that job. A volume that is here already, and only unproven, is not copied again.
func (k *Keeper) store(v *View, offer *Lent, p *segment.Piece) stored {
	first := p == &offer.Piece
	if first {
		if adopted, err := k.adoptOffered(v, offer); adopted || err != nil {
			return stored{err: err}
		}
	}
	err := k.shelf.Put(p, first, v.Signer)
	if err == nil && p.Next.Volume == "" {
		_, err = k.adoptOffered(v, offer)
	}
	return stored{p.Next, err}
}

func (k *Keeper) hearStored(m stored) {
	switch {
	case m.err != nil:
		k.complain("a volume from another replica could not be added to the archive", m.err)
		if k.fetched = ""; errors.Is(m.err, segment.ErrDamaged) {
			k.skipVolume()
		} else {
			k.nextPeer()
		}
	case m.next.Volume != "":
		k.askPeer(m.next)
	default:
		k.fetched, k.unlent = k.fetch.offer.Piece.Volume, nil
		if i := slices.Index(k.damaged[:k.accounted], k.fetched); i >= 0 { // That has been set aside.
			k.damaged, k.accounted = slices.Delete(k.damaged, i, i+1), k.accounted-1
		}
		k.tend()
	}
}

func (k *Keeper) lend(peer string, m *Want) {
	answer := &Lent{Nonce: m.Nonce}
	k.Read(peer, "", func(r *Reader) protocol.Refusal {
		if m.At.Volume != "" {
			answer.Piece, _ = r.shelf.Lend(m.At, pieceBytes) // It will ask for another.
			return protocol.OK
		}
		volumes, _ := r.view.list(r.shelf)
		for _, v := range volumes {
			if !overlaps(v, m.Lacks) || slices.Contains(m.Skip, v.Name) || r.shelf.CheckSeal(v, r.view.Signer) != nil {
				continue
			}
			p, unread := r.view.proofOf(r.shelf, v)
			if piece, err := r.shelf.Lend(segment.Place{Volume: v.Name}, pieceBytes); err == nil && unread == nil {
				answer.Piece = piece
				answer.Era, answer.Vouched = r.view.claim(p)
				return protocol.OK
			}
		}
		// One that was brought back here may only be unproven. We then look at it as if a read of our own had missed it.
		suspects, _ := k.suspects(&r.view, func(v segment.Volume) bool { return overlaps(v, m.Lacks) }) // It will ask again.
		for _, s := range suspects {
			r.missed = append(r.missed, s.span)
		}
		return protocol.Archived
	}, func(refusal protocol.Refusal) {
		if refusal == protocol.OK {
			k.Out.Send(peer, answer)
		} else {
			k.Out.Send(peer, &Lent{Nonce: m.Nonce})
		}
	})
}
