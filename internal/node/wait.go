package node

import (
	"time"

	"example.com/relay/internal/config"
)

// Wait is an input that says how long this node's inputs have lately waited, on average, until their rounds had ended.
// That is so whatever they waited for: each other, the work of Ready, or the front end. It comes at most
// ten times a second, and only while the wait is worth a mention, and once more when it has ceased to be.
type Wait time.Duration

const (
	waitEvery   = 100 * time.Millisecond
	notableWait = Wait(2 * time.Millisecond)
)

// Metered reports whether the wait of a sender's inputs counts, as that of local ones does. Only the node's own ledger's
// does. Any other peer could make its own wait as long as it liked, by sending more than its turns can take.
func Metered(c *config.Node, sender string) bool {
	m := c.Network.Member(sender)
	return m != nil && m.Role == config.Replica && m.Ledger == c.Self().Ledger
}

// started is where the shell's steady clock begins.
var started = time.Now()

// A WaitMeter measures that. Its times are from any steady clock. The shell and the simulator share it.
type WaitMeter struct {
	came, waited    time.Duration // Sums: of this round's inputs, and of those of the rounds since the last report.
	inRound, inputs int
	reported        time.Duration
	last            Wait
}

// Took notes that this round has taken an input, which came at some time.
func (m *WaitMeter) Took(came time.Duration) { m.came, m.inRound = m.came+came-m.reported, m.inRound+1 }

// Ended ends a round.
func (m *WaitMeter) Ended(now time.Duration) {
	m.waited += time.Duration(m.inRound)*(now-m.reported) - m.came
	m.inputs, m.came, m.inRound = m.inputs+m.inRound, 0, 0
}

// Report begins a round, and returns what the core is to be told, if anything.
func (m *WaitMeter) Report(now time.Duration) (w Wait, due bool) {
	if now-m.reported < waitEvery {
		return 0, false
	}
	w = Wait(m.waited / time.Duration(max(m.inputs, 1)))
	due = max(w, m.last) >= notableWait
	*m = WaitMeter{reported: now, last: w}
	return w, due
}
