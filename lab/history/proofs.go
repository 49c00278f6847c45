package history

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"example.com/relay/protocol"
)

// Proofs gathers the seals and committees that escrows refer to, so that each
// is written once. It is safe for concurrent use.
type Proofs struct {
	mu         sync.Mutex
	lines      map[protocol.Hash]int
	seals      []protocol.Seal
	committees map[protocol.CommitteeID]protocol.Committee
}

// NewProofs returns an empty collection.
func NewProofs() *Proofs {
	return &Proofs{lines: map[protocol.Hash]int{}, committees: map[protocol.CommitteeID]protocol.Committee{}}
}

// Escrow turns a ledger's record into a line, and keeps its seal.
func (p *Proofs) Escrow(e *protocol.Escrow) *Escrow {
	line := &Escrow{
		Change: ChangeOf(e), Slot: e.Slot, Terms: e.Terms,
		PreparedAt: e.PreparedAt, SettledAt: e.SettledAt, Acceptance: e.Acceptance,
	}
	if e.Certificate == nil {
		return line
	}
	name := e.Certificate.Seal.Digest()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lines[name] == 0 {
		p.seals = append(p.seals, e.Certificate.Seal)
		p.lines[name] = len(p.seals)
	}
	line.Seal, line.Path = p.lines[name], e.Certificate.Path
	return line
}

// Committee keeps a committee.
func (p *Proofs) Committee(c protocol.Committee) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.committees[c.ID()] = c
}

// A Committee is a line of CommitteesFile.
type Committee struct {
	ID protocol.CommitteeID `json:"id"`
	protocol.Committee
}

// Write makes SealsFile and CommitteesFile.
func (p *Proofs) Write(f Folder) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	var committees []Committee
	for _, id := range slices.SortedFunc(maps.Keys(p.committees), protocol.CommitteeID.Compare) {
		committees = append(committees, Committee{id, p.committees[id]})
	}
	return errors.Join(Write(f, SealsFile, p.seals...), Write(Folder{Path: f.Path}, CommitteesFile, committees...))
}
