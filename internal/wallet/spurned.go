package wallet

import (
	"time"

	"example.com/relay/internal/protocol"
)

const (
	fewRounds  = 3
	spurnTime  = 30 * time.Second
	maxSpurned = 1 << 15
)

// Spurned are the senders for whom we lately asked every connector in vain,
// because of their limits. Their next payments get only a few rounds, or each of
// a griefer's orders would cost the network dozens of proposals.
type spurned map[string]protocol.Instant

func (s spurned) has(now protocol.Instant, sender string) bool { return now < s[sender] }

func (s *spurned) add(now protocol.Instant, sender string) {
	if *s == nil || len(*s) >= maxSpurned {
		*s = spurned{}
	}
	(*s)[sender] = now.Add(spurnTime)
}
