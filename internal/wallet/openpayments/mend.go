package openpayments

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// A ledger that is restored from a backup lacks the last of the acts that our disk knows of, and another disk of ours
// may have given their numbers to others since. So after a start a grant is not used until the ledger has shown its
// last act, word for word. Failing that we read all its acts, take what the disk lacks, and write what the ledger lacks.

// A reading is a grant's acts as the ledger has them, from the first.
type reading struct {
	grant                    // With their count, the last one's digest, and the token that they leave.
	payments map[string]bool // Those that a disk which read these acts would count as ours does, by ID.
	hadToken bool            // One of them has the token that our disk has.
}

// mendActs returns a grant once the ledger has all that our disk knows of it.
func (s *Server) mendActs(ctx context.Context, g *grant) (*grant, error) {
	_, unopened := s.unopened.Load(g.account())
	if g.Acts == 0 || s.grantsRecalled.Load() && !unopened {
		return g, nil
	}
	kept, err := s.keptAll(ctx, g)
	if kept || err != nil {
		return g, err
	}
	return s.rereadActs(ctx, g)
}

// closeGap comes between the ledger's showing a grant's next act and our disk's taking it. If the ledger has gone back
// while we ran, that act lies beyond a gap, and once the disk had it keptAll would see nothing wrong.
func (s *Server) closeGap(ctx context.Context, g *grant) error {
	kept, err := s.keptLast(ctx, g)
	if !kept && err == nil {
		_, err = s.rereadActs(ctx, g)
	}
	return err
}

// rereadActs reads all of a grant's acts, and leaves the disk and the ledger with what either had.
func (s *Server) rereadActs(ctx context.Context, g *grant) (_ *grant, err error) {
	r := &reading{grant: grant{head: g.head}, payments: map[string]bool{}}
	for whole := false; !whole; {
		if _, err = s.readAct(ctx, g, r, nil); refused(err, protocol.NotFound) {
			whole, err = s.writeLost(ctx, g, r)
		}
		if err != nil {
			return nil, err
		}
	}
	return edit(s.store, grants, g.ID, func(_ *tx, now *grant) error {
		if now.Acts == g.Acts && now.Last == g.Last { // Or else another request has mended it.
			now.Acts, now.Last, now.Paid = r.Acts, r.Last, lastPaid{}
			r.tokenAct().setToken(now)
		}
		return nil
	})
}

// keptAll reports whether the ledger has a grant's last act, and its last payment: a backup can fall between a payment and its act.
func (s *Server) keptAll(ctx context.Context, g *grant) (bool, error) {
	if kept, err := s.keptLast(ctx, g); !kept {
		return false, err
	}
	return s.keptOutcome(ctx, g.Paid.ID)
}

// keptLast reports whether the ledger has the last act that our disk knows of, word for word.
func (s *Server) keptLast(ctx context.Context, g *grant) (bool, error) {
	if g.Acts == 0 {
		return true, nil
	}
	last, err := s.wallet.Inscribe(ctx, s.address(g.account()), actName(g, g.Acts-1), nil)
	if refused(err, protocol.NotFound) {
		return false, nil
	}
	return err == nil && actDigest(last) == g.Last, err
}

// keptOutcome reports false if our disk has a payment as paid, and the ledger has not.
func (s *Server) keptOutcome(ctx context.Context, id string) (bool, error) {
	var p outgoing
	if err := s.store.do(func(t *tx) error { t.get(outgoingPayments.key(id), &p); return nil }); err != nil || p.State != client.Paid {
		return true, err
	}
	p.State = client.Pending
	outcome, err := s.sofar(ctx, &p)
	return outcome.State == client.Paid, err
}

// readAct offers the ledger a text as the next act of a reading, takes whichever it has, and reports whether that is ours.
func (s *Server) readAct(ctx context.Context, g *grant, r *reading, text []byte) (ours bool, err error) {
	found, err := s.wallet.Inscribe(ctx, s.address(g.account()), actName(g, r.Acts), text)
	if err != nil {
		return false, err
	}
	a, err := s.parseAct(g, found)
	if err != nil {
		return false, fmt.Errorf("reading act %d of grant %s: %w", r.Acts, g.ID, err)
	}
	r.Acts, r.Last = r.Acts+1, actDigest(found)
	if a.Payment == nil {
		a.setToken(&r.grant)
		r.hadToken = r.hadToken || a.Token == g.Token
	}
	if p := a.payment(); p != nil {
		kept := p.State == client.Paid
		if err = s.recount(ctx, g, p, g.Last == "" && r.Acts <= g.Acts); err == nil && !kept {
			kept, err = s.keptOutcome(ctx, p.ID)
		}
		if kept {
			r.payments[p.ID] = true
		}
	}
	return bytes.Equal(found, text), err
}

// recount has a payment count against a grant, unless it does. It is inherited if an earlier release has applied its act.
// That counted another grant's payment against this one too, and left no note of it.
func (s *Server) recount(ctx context.Context, g *grant, p *outgoing, inherited bool) error {
	var counted bool
	err := s.store.do(func(t *tx) error {
		if known := new(outgoing); inherited && t.get(outgoingPayments.key(p.ID), known) && known.Grant != g.ID {
			t.set(sharedKey(g, p), nil)
		}
		counted = t.counts(g, p)
		return nil
	})
	if err != nil || counted && !p.State.Final() {
		return err
	}
	outcome, err := s.sofar(ctx, p)
	if err != nil {
		return err
	}
	defer s.unsent.Ring()
	return s.store.do(func(t *tx) error {
		if now := new(grant); t.get(grants.key(g.ID), now) {
			t.count(now, p, &outcome)
		}
		return nil
	})
}

// writeLost goes on from the end of a reading with what only our disk knows. It reports false if another's act came first.
// It leaves no fewer acts than the disk knew of, since a release that only counted them would write on beyond a gap.
func (s *Server) writeLost(ctx context.Context, g *grant, r *reading) (whole bool, err error) {
	if r.Acts == 0 {
		if err := s.enrol(ctx, g); err != nil {
			return false, err
		}
	}
	lost, err := s.lostPayments(g, r)
	if err != nil {
		return false, err
	}
	token := r.latestToken(g, s.now())
	for len(lost) > 0 || r.State != revoked && (r.Acts < g.Acts || !token.sameToken(r.tokenAct())) {
		a := token
		a.After = r.Last
		if len(lost) > 0 {
			a.Lost, lost = lost[0], lost[1:]
		}
		text := a.text()
		if len(text) >= protocol.MaxNote && a.Lost != nil {
			a.Lost.Receiver, a.Lost.Client = "", "" // It only just fitted when it was made, and its order needs neither.
			text = a.text()
		}
		if ours, err := s.readAct(ctx, g, r, text); err != nil || !ours {
			return false, err
		}
	}
	return true, nil
}

// latestToken chooses between the token that a whole reading leaves and the one on our disk. Each token is
// made from the one before, so a ledger that has had ours is no further back than we are, and their turns put any two in order.
func (r *reading) latestToken(g *grant, now time.Time) act {
	ours, theirs := g.tokenAct(), r.tokenAct()
	switch {
	case r.State == revoked:
		return theirs
	case g.State == revoked:
		return ours
	case ours.Token == theirs.Token:
		ours.Used, ours.Turn = ours.Used || theirs.Used, max(ours.Turn, theirs.Turn)
		if theirs.At.After(ours.At) {
			ours.At = theirs.At
		}
		return ours
	case r.hadToken:
		return theirs
	case ours.Turn > 0 && theirs.Turn > 0:
		if ours.Turn > theirs.Turn {
			return ours
		}
	case ours.At.After(theirs.At) || theirs.At.After(now) && r.Acts < g.Acts: // The second is for a clock that has been put back.
		return ours
	}
	return theirs
}

// lostPayments lists the payments that a grant has made by our disk's word, and are not in a whole reading.
// Those of a revoked grant or an earlier period matter too, or an old disk would pay their quotes again.
func (s *Server) lostPayments(g *grant, r *reading) (lost []*outgoing, err error) {
	var spent spending
	var explained int64
	err = s.store.do(func(t *tx) error {
		var now grant
		t.get(grants.key(g.ID), &now)
		spent = now.Spent
		for id := range r.payments {
			if p := new(outgoing); t.get(outgoingPayments.key(id), p) && p.Grant == g.ID && p.Period == spent.Period {
				explained += p.debit()
			}
		}
		return nil
	})
	if err != nil || explained == spent.Debit && spent.Period == 0 {
		return nil, err // The search below reads all that the client has paid from the account.
	}
	index := madeBy(g.Client) + outgoingPayments.key("")
	err = each(s.store, index+g.account()+".", func(key string, _ *struct{}) error {
		p, err := load[outgoing](s.store, outgoingPayments, strings.TrimPrefix(key, index))
		if err == nil && p.Grant == g.ID && p.Failure == nil && !r.payments[p.ID] {
			p.Metadata = nil
			lost = append(lost, p)
		}
		return err
	})
	return lost, err
}

// debit is how much of a grant's limit a payment takes, as far as we know its outcome.
func (p *outgoing) debit() int64 {
	if p.State == client.Pending {
		return p.Debit.Value
	}
	return p.Sent
}
