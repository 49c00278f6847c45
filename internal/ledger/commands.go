package ledger

import (
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/protocol"
)

// Commands that release money have a lane of their own, which goes first and
// which commands that lock money cannot fill.
const (
	settling = iota
	ordinary
)

// Bounds on the bytes of commands, queued or proposed, in each lane. A busy
// wallet's share lasts through ten seconds of slow commits.
const (
	callerLoad = 32 << 20
	laneLoad   = 128 << 20
	// fairLoad is open to every caller even in a full lane, so a few cannot shut out the rest.
	fairLoad   = 64 << 10
	maxCommand = 2 << 20 // With a chunk from each lane, it still fits in a message.
	turnBytes  = 64 << 10
	maxReplies = 1 << 16 // Held back for a caller whose stream is catching up.
)

// A forgery costs far more to check than to send. Each signature wasted adds to
// its sender's debt, and a sender too deep in debt is Busy until that has run off.
const (
	maxDebt     = 256
	debtPerTick = 32
	sealDebt    = 8
)

type command struct {
	book.Command
	caller *caller
	tag    uint64
	bare   bool // Verdicts that came outside a Request. They are verified already, and get no reply.
	lane   int
	size   int

	arrival replication.Moment
}

type lane struct {
	turns []*caller // Those with commands queued.
	load  int
}

func (l *lane) idle() bool { return len(l.turns) == 0 }

func (l *leader) queueCommand(c *caller, m *protocol.Request) {
	refusal := book.Check(m.Body)
	if _, bar := m.Body.(*protocol.Bar); bar && !c.wallet {
		refusal = protocol.NotAuthorized // A bar costs its maker nothing, so a stranger could use them all up.
	}
	if refusal == protocol.OK {
		refusal = l.admit(&command{Command: book.Command{Body: m.Body}, caller: c, tag: m.Tag})
	}
	if refusal != protocol.OK {
		l.refuse(c, m.Tag, refusal)
	}
}

func (l *leader) admit(m *command) protocol.Refusal {
	c := m.caller
	m.Caller, m.Operator, m.size, m.lane = c.key, c.operator, book.Size(m.Body), ordinary
	switch m.Body.(type) {
	case *protocol.Claim, *protocol.HandBack, *protocol.Verdicts:
		m.lane = settling
	}
	lane, load := &l.lanes[m.lane], c.load[m.lane]+m.size
	switch {
	case m.size > maxCommand:
		return protocol.Malformed
	case load > callerLoad, load > fairLoad && lane.load > laneLoad, len(c.replies) >= maxReplies:
		return protocol.Busy
	}
	c.load[m.lane], lane.load = load, lane.load+m.size
	m.arrival, l.arrived = l.group.Moment(), append(l.arrived, m)
	l.enterLanes()
	return protocol.OK
}

// enterLanes keeps an entry from being dated before its commands arrived, which would let a late claim pass for timely.
func (l *leader) enterLanes() {
	entered := 0
	for _, m := range l.arrived {
		if !l.group.Reached(m.arrival) {
			break
		}
		queue := &m.caller.queues[m.lane]
		if len(*queue) == 0 {
			l.lanes[m.lane].turns = append(l.lanes[m.lane].turns, m.caller)
		}
		*queue, entered = append(*queue, m), entered+1
	}
	l.arrived = slices.Delete(l.arrived, 0, entered)
}

// takeCommands takes as many as fit in an entry, from each caller in turn. Anyone
// may send claims, so each lane has its own room, or a flood would stop all prepares.
func (l *leader) takeCommands() (commands []*command) {
	for i := range l.lanes {
		for lane, size := &l.lanes[i], 0; !lane.idle() && size < l.chunk; {
			c := lane.turns[0]
			// A turn is measured in bytes. Were it one command, any member could fill each
			// entry with a single large one, and leave a connector one claim in each.
			for end := min(size+turnBytes, l.chunk); size < end && len(c.queues[i]) > 0; {
				m := c.queues[i][0]
				c.queues[i][0], c.queues[i] = nil, c.queues[i][1:]
				commands, size = append(commands, m), size+m.size
			}
			if lane.turns = lane.turns[1:]; len(c.queues[i]) > 0 {
				lane.turns = append(lane.turns, c)
			}
		}
	}
	return commands
}

// dropCommands forgets those queued on a link before last. Their sender has had
// time to repeat them, and would otherwise gain a turn and a load with each new link.
func (l *leader) dropCommands(c *caller) {
	l.arrived = slices.DeleteFunc(l.arrived, func(m *command) bool {
		if m.caller == c {
			l.finish(m, book.Result{})
		}
		return m.caller == c
	})
	for i := range l.lanes {
		for _, m := range c.queues[i] {
			l.finish(m, book.Result{})
		}
		c.queues[i] = nil
		l.lanes[i].turns = slices.DeleteFunc(l.lanes[i].turns, func(other *caller) bool { return other == c })
	}
}

// finish answers a command, and frees its place.
func (l *leader) finish(m *command, result book.Result) {
	m.caller.load[m.lane] -= m.size
	l.lanes[m.lane].load -= m.size
	if v, ok := m.Body.(*protocol.Verdicts); ok && m.bare {
		l.verdicts.release(v)
	}
	if m.bare {
		return
	}
	reply := &protocol.Reply{Tag: m.tag, Refusal: result.Refusal}
	if result.Escrow != nil {
		reply.Body = new(m.caller.view(result.Escrow, l.book))
	}
	// No payment waits for a connector to hear that its command simply worked, unless
	// that was to adopt a charter.
	_, charter := m.Body.(*protocol.Charter)
	l.reply(m.caller, reply, m.caller.connector && !charter && result == book.Result{})
}

// verify checks the commands' signatures, once for all the replicas. It returns
// those that need logging, and answers the rest.
func (l *leader) verify(commands []*command) []*command {
	forged := l.verifyClaims(commands)
	return slices.DeleteFunc(commands, func(m *command) bool {
		if m.bare {
			return false
		}
		refusal, needed := protocol.OK, true
		if forged[m] {
			refusal = protocol.BadSignature
			l.debts[m.Caller]++
		} else if l.debts[m.Caller] > maxDebt && !m.Verified {
			refusal = protocol.Busy
		} else if charter, ok := m.Body.(*protocol.Charter); ok {
			refusal, needed = l.verifyCharter(charter)
		} else if verdicts, ok := m.Body.(*protocol.Verdicts); ok {
			refusal = l.verifyVerdicts(m.Caller, verdicts)
		}
		if refusal == protocol.BadCertificate {
			l.debts[m.Caller] += sealDebt
		}
		if refusal == protocol.OK && needed {
			return false
		}
		l.finish(m, book.Result{Refusal: refusal})
		return true
	})
}

func (l *leader) verifyClaims(commands []*command) (forged map[*command]bool) {
	var claims []*command
	var checks []protocol.Check
	for _, m := range commands {
		if claim, ok := m.Body.(*protocol.Claim); ok && l.debts[m.Caller] <= maxDebt {
			switch e := l.book.Escrow(claim.Escrow, false); {
			case e == nil || e.Terms.Mode != protocol.Universal:
			case e.Signature != nil && *e.Signature == claim.Signature:
				m.Verified = true
			default:
				claims = append(claims, m)
				checks = append(checks, protocol.Check{Key: e.Terms.Receiver, Hash: e.Terms.ID().Acceptance(), Signature: claim.Signature})
			}
		}
	}
	forged = map[*command]bool{}
	for i, valid := range protocol.VerifyEach(checks) {
		claims[i].Verified, forged[claims[i]] = valid, !valid
	}
	return forged
}

func (l *leader) tickDebts() {
	for key, debt := range l.debts {
		l.debts[key] -= debtPerTick
		if debt <= debtPerTick {
			delete(l.debts, key)
		}
	}
}

func (l *leader) verifyCharter(m *protocol.Charter) (_ protocol.Refusal, needed bool) {
	if adopted := l.book.Charter(m.Committee.ID()); adopted != nil && adopted.Until >= m.Until {
		return protocol.OK, false
	}
	for _, key := range m.Committee.Members {
		// The ledger must be able to ask each member for verdicts.
		if member := l.directory.Holder(key); member == nil || member.Role != config.Notary {
			return protocol.UntrustedCommittee, false
		}
	}
	if !m.Genuine() {
		return protocol.BadCertificate, false
	}
	return protocol.OK, true
}
