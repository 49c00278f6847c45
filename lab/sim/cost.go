package sim

import (
	"time"

	"example.com/relay/protocol"
)

// costs says how long a process takes over its work. The zero value makes all work instant.
type costs struct {
	input     time.Duration // For each step of its core.
	byte      time.Duration // For each that it sends or receives.
	signature time.Duration // For each that it checks.
}

// modest is a machine with one slow core and a link of 80 Mbit/s. A flood that
// would take a fast machine minutes to show shows there in seconds.
var modest = costs{input: 5 * time.Microsecond, byte: 100 * time.Nanosecond, signature: 100 * time.Microsecond}

// work runs something that handles some bytes, and returns the time that it takes. The process is busy
// until then: it starts no round, and what it sends waits. Signatures are counted for the whole
// program, so only one world with costs may run at a time, and nothing beside it.
func (p *process) work(bytes int, do func()) time.Duration {
	c, before := p.spec.costs, protocol.SignaturesChecked()
	payer := p.meter.Charge(p.Role)
	do()
	p.meter.Charge(payer)
	took := c.input + (c.byte+p.slowByte)*time.Duration(bytes) + c.signature*time.Duration(protocol.SignaturesChecked()-before)
	if p.Name == operator || isFlooder(p.Name) {
		return 0
	}
	p.freeAt = max(p.freeAt, p.now).Add(took)
	return took
}

// busyFor is how long the process will take over the work that it has begun.
func (p *process) busyFor() time.Duration { return max(p.freeAt.Sub(p.now), 0) }
