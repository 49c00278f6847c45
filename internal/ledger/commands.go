package ledger

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/protocol"
)

const (
	// laneRoom bounds the bytes of one lane's commands, queued or in the log. One caller may
	// have half, which is twice a client's window. What is in the log can no longer be overtaken,
	// so this is also the most that slow followers can put ahead of a claim.
	laneRoom   = 16 << 20
	maxCommand = 2 << 20 // With a chunk of others, it still fits in a message.
	maxReplies = 1 << 16 // Held back for a caller whose stream is catching up.
	// checkCost is what a command pays for each signature, before that is checked:
	// the bytes that take as long to log and apply.
	checkCost = 2 << 10
	// expiredPerRound keeps a round short when many escrows expire at once.
	expiredPerRound = 4096
)

// A forgery also spoils the batch that it is checked in, so beyond this many
// signatures a caller is Busy for whatever needs checking.
const (
	forgeriesPerSecond = 320
	forgeryBurst       = 256
	sealForgery        = 8 // What a bad certificate counts as.
	// maxForgeryDebt is short, because a connector may have had its forgeries from another ledger, and has real claims to make.
	maxForgeryDebt = 500 * time.Millisecond
)

// The lanes of a caller's commands. Each has its own room, so that none can fill another's.
const (
	claims = iota
	releases
	ordinary
	lanes
)

var laneNames = [lanes]string{claims: flow.Urgent, releases: "release", ordinary: "ordinary"}

type command struct {
	book.Command
	caller *caller // Nil for an expiry.
	tag    uint64
	bare   bool // It came in no Request: an expiry, or verdicts that are verified already. It gets no reply.
	bulk   bool // Bare verdicts for a sender that has many waiting. Together they get only one caller's share.
	lane   int
	size   int
	cost   int // Its size, and the work that it asks for, in bytes.

	// A reserved claim waits both for its caller's turn and by its escrow's expiry, and is taken by whichever comes first.
	reserved, taken bool
	expiry          protocol.Instant

	// turnedAway says that there is no space for it. It is left out of its entry, and answered when that is applied.
	turnedAway bool

	arrival replication.Moment
	within  time.Duration // As in its Request.
}

// intake holds the commands that have yet to be applied.
type intake struct {
	arrived   []*command           // Those that the time in the log may not have caught up with.
	queue     flow.Queue[*command] // By caller, then lane, then account.
	rooms     [lanes]flow.Room     // By caller's name, so that a new link gains nothing.
	forgeries flow.Limit
}

func newIntake() intake {
	in := intake{forgeries: flow.Limit{PerSecond: forgeriesPerSecond, Burst: forgeryBurst}}
	for i := range in.rooms {
		in.rooms[i].Size = laneRoom
	}
	return in
}

// receives reports whether a caller is this ledger's wallet, and the receiver that some terms name.
func (l *leader) receives(c *caller, terms *protocol.Terms) bool {
	return c.wallet && l.directory.Member(c.name).Firm.Granted(protocol.Signing, terms.Receiver)
}

func (l *leader) queueCommand(c *caller, m *protocol.Request) {
	refusal := book.Check(m.Body)
	if bar, ok := m.Body.(*protocol.Bar); ok && !l.receives(c, &bar.Terms) {
		refusal = protocol.NotAuthorized // A bar costs its maker nothing, so a stranger could use them all up.
	}
	if _, offer := m.Body.(*protocol.Offered); offer && !c.wallet {
		refusal = protocol.NotAuthorized // It takes the payer's room.
	}
	if concernsRows(m.Body) && !c.wallet {
		refusal = protocol.NotAuthorized
	}
	if a, ok := m.Body.(*protocol.Administer); ok && l.directory.Is(a.Account, config.Connector) && l.book.Holders(a.Account) == nil {
		refusal = protocol.NameTaken // That connector's account must have its name.
	}
	if refusal == protocol.OK {
		refusal = c.authorize(m.Body)
	}
	if refusal == protocol.OK {
		refusal = l.book.HoldsBack(m.Body) // The book would say so too, but each repeat would be logged.
	}
	if refusal == protocol.OK && l.crowds(c, m.Body) {
		refusal = protocol.OverLimit
		l.noteCrowded(c, m.Body, refusal)
	}
	if refusal == protocol.OK {
		refusal = l.admit(&command{Command: book.Command{Body: m.Body, Term: m.Term}, caller: c, tag: m.Tag, within: m.Within})
	}
	if refusal != protocol.OK {
		l.refuse(c, m.Tag, refusal)
	}
}

// tooFarOff reports whether a new escrow's deadline is further off than its payer means it to be.
func (l *leader) tooFarOff(m *command) bool {
	p, ok := m.Body.(*protocol.Prepare)
	return ok && m.within != 0 && p.Terms.Deadline.Sub(max(l.group.Time(l.now), l.book.Now())) > m.within &&
		l.book.Escrow(p.On(l.ledger.ID), false) == nil
}

func (l *leader) admit(m *command) protocol.Refusal {
	c := m.caller
	m.Caller, m.Operator, m.size, m.lane = c.key, c.operator, book.Size(m.Body), ordinary
	switch m.Body.(type) {
	case *protocol.Claim:
		m.lane = claims
	case *protocol.HandBack, *protocol.Verdicts:
		m.lane = releases
	}
	room := &l.intake.rooms[m.lane]
	m.reserved = l.redeem(m)
	switch {
	case m.reserved:
		m.size = 0 // It needs no room, which others could have filled.
	case m.size > maxCommand:
		return protocol.Malformed
	case !room.Fits(m.holder(), m.size), len(c.replies)+len(c.asPayee) >= maxReplies:
		return protocol.Busy
	}
	room.Take(m.holder(), m.size)
	m.arrival = l.group.Moment()
	l.intake.arrived = append(l.intake.arrived, m)
	l.enterQueue()
	return protocol.OK
}

// holder is whose room a command takes. Bare verdicts must not find their bearer's full.
func (m *command) holder() string {
	switch {
	case m.bulk:
		return m.caller.name + " as bearer of bulk"
	case m.bare:
		return m.caller.name + " as bearer"
	}
	return m.caller.name
}

// enterQueue keeps an entry from being dated before its commands arrived, which would let a late claim pass for timely.
func (l *leader) enterQueue() {
	in, entered := &l.intake, 0
	for _, m := range in.arrived {
		if !l.group.Reached(m.arrival) {
			break
		}
		entered++
		if l.tooFarOff(m) { // Not sooner: after a pause, the log's time lags until now.
			l.finish(m, book.Result{Refusal: protocol.TooMuchTime})
			continue
		}
		account, work := l.appraise(m)
		m.cost = m.size + work
		if m.reserved {
			l.reserved.queue.Add(m.expiry, m)
		}
		switch {
		case m.bulk:
			in.queue.Push(m, m.cost, "!bulk", m.caller.name)
		case m.bare, m.reserved:
			in.queue.Push(m, m.cost, flow.Urgent, m.caller.name)
		default:
			in.queue.Push(m, m.cost, m.caller.name, laneNames[m.lane], account)
		}
	}
	in.arrived = slices.Delete(in.arrived, 0, entered)
}

// appraise finds whom a command is for, among those that its caller serves, and the work that it asks for beyond its bytes.
func (l *leader) appraise(m *command) (account string, work int) {
	switch body := m.Body.(type) {
	case *protocol.Prepare:
		if l.book.Reserves(body) {
			work = checkCost // For its claim, so that new escrows cannot keep the reserved claims from draining.
		}
		return m.caller.client(body), work
	case *protocol.Transfer:
		return body.Payer, 0
	case *protocol.Void:
		return body.Payer, 0
	case *protocol.Claim:
		if e := l.book.HeldEscrow(body.Escrow); e != nil {
			account = e.Payee
		}
		return account, checkCost
	case *protocol.HandBack:
		if e := l.book.HeldEscrow(body.Escrow); e != nil {
			return e.Payer, book.Size(e)
		}
	case *protocol.Reinstate:
		return body.Payer, checkCost
	case *protocol.Charter:
		return "", checkCost * (len(body.Grants) + len(body.Founders) + len(body.Renewers))
	case *protocol.Verdicts:
		for _, p := range body.Leaves {
			work += l.book.Awaiting(p.Payment)
		}
		if !m.bare {
			work += checkCost * (len(body.Seal.Votes) + len(body.Leaves))
		}
	}
	return "", work
}

// client is whom a caller prepares an escrow for: a connector acts for wallets, and anyone else for its accounts.
func (c *caller) client(p *protocol.Prepare) string {
	if c.connector {
		return p.Route.Origin
	}
	return p.Payer
}

// queueExpired has what has expired refunded, in turn with all the other commands. Were it
// refunded all at once, anyone could stall the ledger by having many escrows expire together.
func (l *leader) queueExpired(now, logTime protocol.Instant) {
	for range expiredPerRound {
		e := l.book.Expired(logTime)
		if e == nil {
			break
		}
		back := &protocol.HandBack{Escrow: e.ID}
		m := &command{Command: book.Command{Body: back}, bare: true, size: book.Size(back), cost: book.Size(e)}
		l.intake.queue.Push(m, m.cost, "!expired", string(l.book.Holders(e.Payer).Owner[:]), e.Payer, e.Route.Origin)
		l.earliest = max(l.earliest, e.Expiry)
	}
	if next := l.book.NextExpiry(); next != 0 {
		l.out.WakeAt(now.Add(max(next.Sub(logTime), time.Microsecond)))
	}
}

// takeCommands takes the next entry's: reserved claims, and then a chunk of bytes, or what takes as long as two.
func (l *leader) takeCommands() []*command {
	commands := l.takeReserved(l.chunk / reservedBytes)
	for size, cost := 0, 0; size < l.chunk && cost < 2*l.chunk && l.intake.queue.Len() > 0; {
		m, _ := l.intake.queue.Pop()
		if !m.taken {
			m.taken, commands, size, cost = true, append(commands, m), size+m.size, cost+m.cost
		}
	}
	return commands
}

// finish answers a command, and frees its place.
func (l *leader) finish(m *command, result book.Result) {
	if m.caller == nil {
		return
	}
	l.intake.rooms[m.lane].Free(m.holder(), m.size)
	switch result.Refusal {
	case protocol.OverLimit, protocol.DiskFull:
		l.noteCrowded(m.caller, m.Body, result.Refusal)
	case protocol.KeyReused:
		if result.Escrow != nil {
			l.noteFilled(m.caller, result.Escrow)
		}
	case protocol.BadSignature:
		l.forged(m.caller, 1)
		if l.misdirected(m) { // Its escrow was not yet there when we looked.
			result.Refusal = protocol.NotFound
		}
	case protocol.BadCertificate:
		l.forged(m.caller, sealForgery)
	}
	if v, ok := m.Body.(*protocol.Verdicts); ok && m.bare {
		l.certificates.release(v)
	}
	if _, bar := m.Body.(*protocol.Bar); bar && result.Refusal == protocol.OK {
		l.certificates.arrivals++ // The wallet will decline it, and any other wallet can make it do so.
	}
	if _, void := m.Body.(*protocol.Void); void && m.caller.connector && result.Escrow != nil {
		l.certificates.prompt(result.Escrow)
		if result.Escrow.State != protocol.Voided {
			l.noteFilled(m.caller, result.Escrow)
		}
	}
	if again, ok := m.Body.(*protocol.Reinstate); ok && l.book.Holds(again.On(l.ledger.ID)) {
		l.certificates.prompt(l.book.HeldEscrow(again.On(l.ledger.ID))) // Its verdict may have come and gone.
	}
	if m.bare {
		return
	}
	r := reply{Reply: &protocol.Reply{Tag: m.tag, Refusal: result.Refusal}}
	if result.Escrow != nil {
		r.Body = new(m.caller.view(result.Escrow, l.book))
		l.showAhead(m.caller, result.Escrow)
	}
	if concernsRows(m.Body) {
		l.addTenure(m.caller, r.Reply)
	}
	if claim, ok := m.Body.(*protocol.Claim); ok && l.overtake(m.caller, claim.Escrow, r.Reply) {
		return
	}
	// No payment waits for a connector to hear that its command simply worked, unless
	// that was to adopt a charter.
	_, charter := m.Body.(*protocol.Charter)
	r.lazy = m.caller.connector && !charter && result == book.Result{}
	switch m.Body.(type) {
	case *protocol.Bar, *protocol.HandBack:
		r.asPayee = true
	}
	l.reply(m.caller, r)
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
		} else if m.signed() && !m.Verified && l.forging(m.caller) {
			refusal = protocol.Busy
		} else if !m.Verified && l.misdirected(m) {
			refusal = protocol.NotFound
		} else if charter, ok := m.Body.(*protocol.Charter); ok {
			refusal, needed = l.verifyCharter(charter)
		} else if verdicts, ok := m.Body.(*protocol.Verdicts); ok {
			refusal = l.verifyVerdicts(m.caller, verdicts)
		} else if l.reinstated(m.Body) {
			needed = false
		} else if reinstate, ok := m.Body.(*protocol.Reinstate); ok {
			refusal = l.verifyReinstate(reinstate)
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
		if claim, ok := m.Body.(*protocol.Claim); ok && (m.reserved || !l.forging(m.caller)) {
			switch e := l.book.Escrow(claim.Escrow, false); {
			case e == nil || e.Terms.Mode != protocol.Universal || !claim.IsFor(&e.Terms):
			case e.Acceptance != nil && e.Terms.Mode == protocol.Universal && e.Acceptance.Signature == claim.Signature:
				m.Verified = true
			default:
				claims = append(claims, m)
				checks = append(checks, protocol.Check{Key: e.Terms.Signer(), Hash: e.Terms.ID().Acceptance(), Signature: claim.Signature})
			}
		}
	}
	forged = map[*command]bool{}
	for i, valid := range protocol.VerifyEach(checks) {
		claims[i].Verified, forged[claims[i]] = valid, !valid
	}
	return forged
}

// misdirected reports whether a command is a claim that names another payment than its escrow's. That is no forgery:
// a ledger that is restored from a backup gives out the IDs of the escrows that it lost again.
func (l *leader) misdirected(m *command) bool {
	claim, ok := m.Body.(*protocol.Claim)
	if !ok || claim.Payment == nil {
		return false
	}
	e := l.book.Escrow(claim.Escrow, false)
	return e != nil && !claim.IsFor(&e.Terms)
}

// signed reports whether a command has signatures to check.
func (m *command) signed() bool {
	switch m.Body.(type) {
	case *protocol.Claim, *protocol.Charter, *protocol.Verdicts, *protocol.Reinstate:
		return true
	}
	return false
}

// forged charges a caller for signatures that were checked in vain.
func (l *leader) forged(c *caller, signatures int) {
	if l.intake.forgeries.Wait(l.now, c.name, 0) < maxForgeryDebt {
		l.intake.forgeries.Charge(l.now, c.name, signatures)
	}
}

// forging reports whether a caller has had too many of those lately.
func (l *leader) forging(c *caller) bool { return l.intake.forgeries.Wait(l.now, c.name, 0) > 0 }

func (l *leader) verifyCharter(m *protocol.Charter) (_ protocol.Refusal, needed bool) {
	if adopted := l.book.Charter(m.Committee.ID()); adopted != nil && adopted.Until >= m.Until {
		return protocol.OK, false
	}
	// The ledger must be able to ask a quorum for verdicts. To demand all would let one member end the committee by being expelled.
	unlisted := 0
	for _, notary := range m.Committee.Members {
		if member := l.directory.Identified(notary.Identity); member == nil || member.Role != config.Notary {
			unlisted++
		}
	}
	if unlisted > m.Committee.F() {
		return protocol.UntrustedCommittee, false
	}
	if !m.Genuine() {
		return protocol.BadCertificate, false
	}
	return protocol.OK, true
}
