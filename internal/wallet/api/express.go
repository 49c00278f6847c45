package api

import (
	"context"
	"maps"
	"runtime"
	"strings"
	"sync"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file gets an acceptance on its way ahead of a starved core, and holds back "sent" until that is true.

// overdueAfter is how long an acceptance is left to a core that seems to be keeping up. A batch waits a quarter of that at most.
const overdueAfter = 250 * time.Millisecond

// hurried is the offers of a call that were accepted without the core, and whether each has left.
type hurried map[string]bool

// paymentIDs has a zero for whatever is no ID, which the core will refuse.
func paymentIDs(offers ...string) []protocol.PaymentID {
	ids := make([]protocol.PaymentID, len(offers))
	for i, offer := range offers {
		if ids[i].UnmarshalText([]byte(offer)) != nil {
			ids[i] = protocol.PaymentID{}
		}
	}
	return ids
}

// hurry accepts what it can of some offers at once.
func (c core) hurry(haste wallet.Haste) hurried {
	taken := c.express.Accept(c.now(), haste, func(to protocol.PublicKey, m wire.Value) bool {
		return c.shell.SendNow(to, m) && c.shell.Linked(to)
	})
	h := hurried{}
	for id, sent := range taken {
		h[id.String()] = sent
	}
	if len(h) > 0 {
		c.shell.Nudge()
		runtime.Gosched() // On one thread, the links' writes go first.
	}
	return h
}

// hurry does so for a customer, whose offers to bills must first have room there.
func (s *server) hurry(ctx context.Context, haste wallet.Haste) hurried {
	h := s.core.hurry(haste)
	if bills := s.core.express.Passed(haste); len(bills) > 0 {
		refusals, err := s.openPayments.Accept(ctx, bills...) // The call will meet any error or refusal again.
		for i, refusal := range refusals {
			if err == nil && refusal == nil {
				h[bills[i].ID] = true
			}
		}
	}
	return h
}

// A backup hurries acceptances that were left to the core, if they have not been sent within overdueAfter.
// A core learns that it is starved only when a round ends, and so knows nothing of its first long one.
type backup struct {
	timer *time.Timer

	mu    sync.Mutex
	haste wallet.Haste
	taken hurried
}

func startBackup(haste wallet.Haste, hurry func(wallet.Haste) hurried) *backup {
	haste.Overdue = true
	b := &backup{haste: haste}
	b.timer = time.AfterFunc(overdueAfter, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.taken = hurry(b.haste)
	})
	return b
}

// cancel says that the acceptances have been sent. It never blocks.
func (b *backup) cancel() { b.timer.Stop() }

// report adds what the backup has accepted to h. From then on it accepts only the offers given, since the caller may be told no of the rest.
func (b *backup) report(h hurried, still ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.Copy(h, b.taken)
	b.haste.Offers = paymentIDs(still...)
	if len(still) == 0 {
		b.cancel()
	}
}

// backUp starts a backup for a customer's call.
func (s *server) backUp(ctx context.Context, haste wallet.Haste) *backup {
	return startBackup(haste, func(h wallet.Haste) hurried { return s.hurry(ctx, h) })
}

// covers reports whether nothing is left for the core to do, of some acceptances.
func (h hurried) covers(offers []string) bool {
	for _, offer := range offers {
		if !h[strings.ToLower(offer)] {
			return false
		}
	}
	return true
}

// accepted reports whether an offer was signed for, whatever the core goes on to say: it may have been paid by then.
func (h hurried) accepted(offer string) bool {
	_, ok := h[strings.ToLower(offer)]
	return ok
}
