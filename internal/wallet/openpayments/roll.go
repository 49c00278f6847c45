package openpayments

import (
	"context"
	"fmt"
	"sync"

	"example.com/relay/protocol"
)

// This file keeps a roll, on the ledger, of each account's grants that have acts. An old disk cannot tell
// which of the grants that it has as only asked for were later allowed. A stranger can ask for very many,
// so we read the roll rather than look for the acts of each.

// rolls says how much of each account's roll this process has read. Our disk cannot,
// since a ledger that is restored from a backup gives the places out again.
type rolls struct {
	mu   sync.Mutex
	read map[string]int
}

// reach notes that so many places have been read, and returns the most that have.
func (r *rolls) reach(account string, places int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if places > r.read[account] {
		r.read[account] = places
	}
	return r.read[account]
}

func (r *rolls) forget(account string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.read, account)
}

func placeName(place int) string { return fmt.Sprintf("roll of grants %d", place) }

// enrol comes before a grant's first act.
func (s *Server) enrol(ctx context.Context, g *grant) error {
	if err := s.inscribeGrant(ctx, g); err != nil {
		return err
	}
	for {
		if id, err := s.nextOnRoll(ctx, g.account(), []byte(g.ID)); err != nil || id == g.ID {
			return err
		}
	}
}

// recallRoll catches up the grants on the roll that the disk knows no act of.
func (s *Server) recallRoll(ctx context.Context, account string) error {
	for {
		if _, err := s.nextOnRoll(ctx, account, nil); refused(err, protocol.NotFound) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// nextOnRoll offers the ledger an ID for the roll's next place, and returns whichever it has there, or none if we must begin again.
// We move past a place only once the disk knows that its grant has acts, if it has.
func (s *Server) nextOnRoll(ctx context.Context, account string, offered []byte) (string, error) {
	place := s.rolls.reach(account, 0)
	found, err := s.wallet.Inscribe(ctx, s.address(account), placeName(place), offered)
	if err != nil {
		return "", err
	}
	if offered != nil && place > 0 {
		// A ledger that has gone back while we ran lacks the places before, and no reader would get this far.
		if _, err := s.wallet.Inscribe(ctx, s.address(account), placeName(place-1), nil); refused(err, protocol.NotFound) {
			s.rolls.forget(account)
			return "", nil
		} else if err != nil {
			return "", err
		}
	}
	id := string(found)
	if id != string(offered) {
		g, err := s.loadEnrolled(ctx, id)
		if err == nil && g.Acts == 0 {
			_, err = s.catchUp(ctx, g)
		}
		if err != nil && !refused(err, protocol.NotFound) {
			return "", err
		}
	}
	s.rolls.reach(account, place+1)
	s.register.note(account)
	return id, nil
}
