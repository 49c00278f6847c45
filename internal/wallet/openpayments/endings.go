package openpayments

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/relay/internal/node"
)

// This file keeps an old disk from bringing back a token without consent that was rotated or revoked.
//
// Anybody can end any number of those, so the ledger is not told of each. Instead the disk has a serial number, which
// goes up after some have ended, and is inscribed before that is confirmed. A disk with a lower number than the
// ledger's cannot tell which of its tokens have ended, and so drops all the grants that can be had for the asking.
// So does a running wallet that finds a number of another process's there, as one does that was paused while a copy of it served.

const serialPause = 500 * time.Millisecond // Between two inscriptions, so that strangers can fill at most 172,800 slots a day.

// endings lets one inscription serve all the tokens that had ended when it began.
type endings struct {
	begun atomic.Uint64
	turn  chan struct{} // Full while somebody has the turn, which guards the rest.
	done  uint64        // The last of those begun to have succeeded.
	next  time.Time

	seen  atomic.Int64 // How many of the ledger's slots the disk has taken into account.
	heard int          // The disk knows what other processes have ended up to this serial number. It is used in the store's turns.
}

func serialName(number int) string { return fmt.Sprintf("serial of tokens %d", number) }

// parseSerial also returns the life of the process that wrote it. A number alone could be ours and another's too.
func parseSerial(text []byte) (serial int, life string, err error) {
	number, life, _ := strings.Cut(string(text), " ")
	serial, err = strconv.Atoi(number)
	return serial, life, err
}

// confirmEnding comes after the disk has a token's end, and returns once no disk without that could pass for the latest.
func (s *Server) confirmEnding(ctx context.Context) error {
	e := &s.endings
	before := e.begun.Load()
	select {
	case e.turn <- struct{}{}:
		defer func() { <-e.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if e.done > before {
		return nil
	}
	if !node.Sleep(ctx, time.Until(e.next)) {
		return ctx.Err()
	}
	// Others are waiting, so a caller that hangs up must not waste the turn.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTime)
	defer cancel()
	e.next = time.Now().Add(serialPause)
	ours := e.begun.Add(1)
	if err := s.raiseSerial(ctx); err != nil {
		return err
	}
	e.done = ours
	return nil
}

// raiseSerial saves first, so that a crash leaves the disk ahead of the ledger, and not behind. So does having no anchor yet.
func (s *Server) raiseSerial(ctx context.Context) error {
	for {
		anchor, err := s.anchor(ctx)
		if err != nil {
			return err
		}
		serial, slots, err := s.catchUpSerial(ctx, anchor)
		if err != nil {
			return err
		}
		err = s.store.do(func(t *tx) error {
			serial = max(serial, t.serial()) + 1
			t.set("serial", serial)
			return nil
		})
		if err != nil {
			return err
		}
		if anchor == "" {
			// One that has come meanwhile may have been mended before we saved.
			if anchor, err = s.anchor(ctx); err != nil || anchor == "" {
				return err
			}
			continue
		}
		text := fmt.Appendf(nil, "%d %s", serial, s.life)
		if ours, err := s.extend(ctx, anchor, serialName, slots, text); err != nil {
			return err
		} else if ours {
			s.endings.seen.Store(int64(slots + 1))
			return nil
		}
	}
}

func (t *tx) serial() (serial int) {
	t.get("serial", &serial)
	return serial
}

// catchUpSerial drops the grants without consent, if the disk is behind. It returns the ledger's last serial number, and how many that has.
func (s *Server) catchUpSerial(ctx context.Context, anchor string) (serial, slots int, err error) {
	if anchor == "" {
		return 0, 0, nil
	}
	text, slots, err := s.lastOf(ctx, anchor, serialName)
	var life string
	if err == nil && slots > 0 {
		serial, life, err = parseSerial(text)
	}
	if err != nil {
		return 0, 0, err
	}
	err = s.store.do(func(t *tx) error {
		if life != s.life && serial > s.endings.heard {
			for key := range t.scan(grants.key("."), "", false) {
				t.remove(key)
			}
			t.set("serial", max(serial, t.serial()))
			s.endings.heard = serial
		}
		return nil
	})
	if err == nil {
		s.endings.seen.Store(int64(slots))
	}
	return serial, slots, err
}

// recallEndings comes first after a start.
func (s *Server) recallEndings(ctx context.Context) error {
	anchor, err := s.anchor(ctx)
	if err == nil {
		err = s.store.do(func(t *tx) error { s.endings.heard = t.serial(); return nil })
	}
	if err == nil {
		_, _, err = s.catchUpSerial(ctx, anchor)
	}
	return err
}

// checkEndings comes before each use of a grant without consent. It takes one read, and another for a slot that we are just filling.
func (s *Server) checkEndings(ctx context.Context) error {
	anchor, err := s.anchor(ctx)
	if err != nil || anchor == "" {
		return err
	}
	for slot := s.endings.seen.Load(); ; slot++ {
		text, err := s.inscribe(ctx, anchor, serialName(int(slot)), nil)
		if err != nil || len(text) == 0 {
			return err
		}
		if _, life, _ := parseSerial(text); life != s.life {
			_, _, err = s.catchUpSerial(ctx, anchor)
			return err
		}
		s.endings.seen.CompareAndSwap(slot, slot+1)
	}
}

// mendEndings raises the ledger's serial number, if it is behind the disk's: after a restore, or when there was no anchor.
func (s *Server) mendEndings(ctx context.Context, anchor string) error {
	ours, err := s.disksSerial()
	if err != nil {
		return err
	}
	if serial, _, err := s.catchUpSerial(ctx, anchor); err != nil || serial >= ours {
		return err
	}
	return s.confirmEnding(ctx)
}

// disksSerial is at least 1 if a token has ended. An earlier release ended them without a serial number.
func (s *Server) disksSerial() (serial int, err error) {
	if err := s.store.do(func(t *tx) error { serial = t.serial(); return nil }); err != nil || serial > 0 {
		return serial, err
	}
	err = each(s.store, grants.key("."), func(_ string, g *grant) error {
		if g.State == revoked || !g.TokenExpires.Equal(g.Created.Add(tokenTime)) {
			serial = 1
		}
		return nil
	})
	return serial, err
}
