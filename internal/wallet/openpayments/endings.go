package openpayments

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/relay/internal/node"
)

// This file keeps an old disk from bringing back a token without consent that was rotated or revoked.
//
// Anybody can end any number of those, so the ledger is not told of each. Instead the disk has a serial number, which
// goes up after some have ended, and is inscribed before that is confirmed. A disk with a lower number than the
// ledger's cannot tell which of its tokens have ended, and so drops all the grants that can be had for the asking.

const (
	serialAccount = "0"                    // Where the wallet keeps its own notes, if it has numbered accounts.
	serialPause   = 500 * time.Millisecond // Between two inscriptions, so that strangers can fill at most 172,800 slots a day.
)

// endings lets one inscription serve all the tokens that had ended when it began.
type endings struct {
	begun atomic.Uint64
	turn  chan struct{} // Full while somebody has the turn, which guards the rest.
	done  uint64        // The last of those begun to have succeeded.
	next  time.Time
}

func serialName(number int) string { return fmt.Sprintf("serial of tokens %d", number) }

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

// raiseSerial saves first, so that a crash leaves the disk ahead of the ledger, and not behind.
func (s *Server) raiseSerial(ctx context.Context) error {
	for {
		serial, slots, err := s.lastSerial(ctx)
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
		text := []byte(strconv.Itoa(serial))
		if ours, err := s.extend(ctx, serialAccount, serialName, slots, text); err != nil || ours {
			return err
		}
	}
}

func (t *tx) serial() (serial int) {
	t.get("serial", &serial)
	return serial
}

// lastSerial also returns how many the ledger has.
func (s *Server) lastSerial(ctx context.Context) (serial, slots int, err error) {
	text, slots, err := s.lastOf(ctx, serialAccount, serialName)
	if err == nil && slots > 0 {
		serial, err = strconv.Atoi(string(text))
	}
	return serial, slots, err
}

// recallEndings drops the grants without consent, if the disk is behind.
func (s *Server) recallEndings(ctx context.Context) error {
	serial, _, err := s.lastSerial(ctx)
	if err != nil {
		return err
	}
	return s.store.do(func(t *tx) error {
		if t.serial() < serial {
			for key := range t.scan(grants.key("."), "", false) {
				t.remove(key)
			}
			t.set("serial", serial)
		}
		return nil
	})
}

// mendEndings raises the ledger's serial number, if a restore has put it back.
func (s *Server) mendEndings(ctx context.Context) error {
	var ours int
	if err := s.store.do(func(t *tx) error { ours = t.serial(); return nil }); err != nil {
		return err
	}
	if serial, _, err := s.lastSerial(ctx); err != nil || serial >= ours {
		return err
	}
	return s.confirmEnding(ctx)
}
