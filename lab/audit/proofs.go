package audit

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

// proofs sees to it that each signature is verified once, however
// many escrows and receipts carry it.
type proofs struct {
	committees map[protocol.CommitteeID]*protocol.Committee
	seals      []protocol.Seal
	proven     []atomic.Pointer[sealed] // What each of those was last found to seal. Dozens of escrows share one.
	genuine    sync.Map                 // Whether each signature is, by its protocol.Check.
	shards     [256]struct {
		sync.Mutex
		conditions map[protocol.PaymentID]*condition
	}
}

// A condition is one set of terms, and what became of it anywhere.
type condition struct {
	protocol.Terms
	id                 protocol.PaymentID
	executed, refunded bool   // On some ledger.
	early              []*hop // Those that connectors paid, if the terms let them lock early.
	signatures         []*signature
}

type signature struct {
	protocol.Check
	genuine bool // Not known until verifySignatures.
}

func (a *auditor) readProofs() error {
	committees, err := history.Read[history.Committee](a.folder, history.CommitteesFile)
	if err != nil {
		return err
	}
	for _, c := range committees {
		a.committees[c.Committee.ID()] = &c.Committee
	}
	a.seals, err = history.Read[protocol.Seal](a.folder, history.SealsFile)
	a.proven = make([]atomic.Pointer[sealed], len(a.seals))
	return err
}

// proves reports whether a seal and a path are a committee's certificate of a verdict.
func (p *proofs) proves(seal *protocol.Seal, path []protocol.Hash, v protocol.Verdict, deadline protocol.Instant, c *protocol.Committee) bool {
	root, ok := v.Root(deadline, path)
	return ok && p.isOn(seal, sealed{root, c})
}

// sealed is a root of verdicts, and whose they are.
type sealed struct {
	root protocol.Hash
	by   *protocol.Committee
}

func (p *proofs) isOn(seal *protocol.Seal, s sealed) bool {
	if s.by == nil {
		return false
	}
	checks, ok := seal.Checks(s.root, s.by)
	return ok && !slices.Contains(p.verify(checks), false)
}

func (p *proofs) verify(checks []protocol.Check) []bool {
	unknown := slices.DeleteFunc(slices.Clone(checks), func(c protocol.Check) bool { _, known := p.genuine.Load(c); return known })
	for i, genuine := range protocol.VerifyEach(unknown) {
		p.genuine.Store(unknown[i], genuine)
	}
	valid := make([]bool, len(checks))
	for i, c := range checks {
		genuine, _ := p.genuine.Load(c)
		valid[i] = genuine.(bool)
	}
	return valid
}

// certified reports whether a settled atomic escrow carries its own committee's verdict.
func (p *proofs) certified(e *history.Escrow) bool {
	if e.Seal < 1 || e.Seal > len(p.seals) {
		return false
	}
	verdict := protocol.Verdict{Payment: e.Payment, Execute: e.State == protocol.Executed}
	root, ok := verdict.Root(e.Terms.Deadline, e.Path)
	claim, proven := sealed{root, p.committees[e.Terms.Committee]}, &p.proven[e.Seal-1]
	if last := proven.Load(); !ok || last != nil && *last == claim {
		return ok
	}
	if ok = p.isOn(&p.seals[e.Seal-1], claim); ok {
		proven.Store(new(claim))
	}
	return ok
}

// note records that an escrow or a receipt has these terms, and perhaps a signature.
func (p *proofs) note(terms *protocol.Terms, state protocol.State, acceptance *protocol.Proof) (*condition, *signature) {
	id := terms.ID()
	shard := &p.shards[id[0]]
	shard.Lock()
	defer shard.Unlock()
	c := shard.conditions[id]
	if c == nil {
		c = &condition{Terms: *terms, id: id}
		shard.conditions[id] = c
	}
	c.executed = c.executed || state == protocol.Executed
	c.refunded = c.refunded || state == protocol.Refunded
	if acceptance == nil {
		return c, nil
	}
	check, ok := protocol.Verdict{Payment: id, Execute: true}.Answered(terms.Signer(), acceptance)
	if !ok || terms.Mode == protocol.Universal && len(acceptance.Path) > 0 {
		return c, new(signature)
	}
	i := slices.IndexFunc(c.signatures, func(s *signature) bool { return s.Check == check })
	if i < 0 {
		i, c.signatures = len(c.signatures), append(c.signatures, &signature{Check: check})
	}
	return c, c.signatures[i]
}

func (a *auditor) verifySignatures() {
	const batchSize = 128
	inParallel(len(a.shards), func(i int) {
		var checks []protocol.Check
		var signatures []*signature
		for _, c := range a.shards[i].conditions {
			for _, s := range c.signatures {
				checks = append(checks, s.Check)
				signatures = append(signatures, s)
			}
		}
		for batch := range slices.Chunk(checks, batchSize) {
			for j, genuine := range a.verify(batch) {
				signatures[j].genuine = genuine
			}
			signatures = signatures[len(batch):]
		}
	})
}
