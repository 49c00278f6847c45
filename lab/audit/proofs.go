package audit

import (
	"slices"
	"sync"

	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

// proofs sees to it that each seal and each signature is verified once, however
// many escrows and receipts carry it.
type proofs struct {
	committees map[protocol.CommitteeID]*protocol.Committee
	seals      []protocol.Seal
	sealed     []bool   // Whether each of seals is genuine.
	genuine    sync.Map // The same by digest, for receipts too.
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
	protocol.Signature
	genuine bool // Not known until verifySignatures.
}

func (a *auditor) readProofs() error {
	committees, err := history.Read[history.Committee](a.folder, history.CommitteesFile)
	if err != nil {
		return err
	}
	a.committees = map[protocol.CommitteeID]*protocol.Committee{}
	for _, c := range committees {
		a.committees[c.Committee.ID()] = &c.Committee
	}
	if a.seals, err = history.Read[protocol.Seal](a.folder, history.SealsFile); err != nil {
		return err
	}
	a.sealed = make([]bool, len(a.seals))
	inParallel(len(a.seals), func(i int) { a.sealed[i] = a.sealedBy(&a.seals[i], a.committees[a.seals[i].Committee]) })
	for i := range a.shards {
		a.shards[i].conditions = map[protocol.PaymentID]*condition{}
	}
	return nil
}

func (p *proofs) sealedBy(seal *protocol.Seal, c *protocol.Committee) bool {
	if c == nil || c.ID() != seal.Committee {
		return false
	}
	name := seal.Digest()
	genuine, known := p.genuine.Load(name)
	if !known {
		genuine = seal.Genuine(c)
		p.genuine.Store(name, genuine)
	}
	return genuine.(bool)
}

// certified reports whether a settled atomic escrow carries its own committee's verdict.
func (p *proofs) certified(e *history.Escrow) bool {
	if e.Seal < 1 || e.Seal > len(p.seals) {
		return false
	}
	verdict := protocol.Verdict{Payment: e.Payment, Execute: e.State == protocol.Executed}
	if e.Signature != nil {
		verdict.Signature = *e.Signature
	}
	seal := &p.seals[e.Seal-1]
	return p.sealed[e.Seal-1] && seal.Committee == e.Terms.Committee && seal.Covers(verdict, e.Path)
}

// note records that an escrow or a receipt has these terms, and perhaps a signature.
func (p *proofs) note(terms *protocol.Terms, state protocol.State, signed *protocol.Signature) (*condition, *signature) {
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
	if signed == nil {
		return c, nil
	}
	i := slices.IndexFunc(c.signatures, func(s *signature) bool { return s.Signature == *signed })
	if i < 0 {
		i, c.signatures = len(c.signatures), append(c.signatures, &signature{Signature: *signed})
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
				checks = append(checks, protocol.Check{Key: c.Receiver, Hash: c.id.Acceptance(), Signature: s.Signature})
				signatures = append(signatures, s)
			}
		}
		for batch := range slices.Chunk(checks, batchSize) {
			for j, genuine := range protocol.VerifyEach(batch) {
				signatures[j].genuine = genuine
			}
			signatures = signatures[len(batch):]
		}
	})
}
