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
	lines      map[sealMark][]int
	seals      []protocol.Seal
	committees map[protocol.CommitteeID]protocol.Committee
}

// NewProofs returns an empty collection.
func NewProofs() *Proofs {
	return &Proofs{lines: map[sealMark][]int{}, committees: map[protocol.CommitteeID]protocol.Committee{}}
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
	seal := &e.Certificate.Seal
	mark := markOf(seal)
	p.mu.Lock()
	defer p.mu.Unlock()
	alike := p.lines[mark]
	i := slices.IndexFunc(alike, func(n int) bool { return p.seals[n-1].Equal(seal) })
	if i < 0 {
		p.seals = append(p.seals, *seal)
		i, alike = len(alike), append(alike, len(p.seals))
		p.lines[mark] = alike
	}
	line.Seal, line.Path = alike[i], e.Certificate.Path
	return line
}

// A sealMark is shared by few seals. To compare those costs far less than a digest of each escrow's.
type sealMark struct {
	signature protocol.Signature
	sibling   protocol.Hash
}

func markOf(s *protocol.Seal) (m sealMark) {
	if len(s.Votes) > 0 {
		if m.signature = s.Votes[0].Signature; len(s.Votes[0].Path) > 0 {
			m.sibling = s.Votes[0].Path[0]
		}
	}
	return m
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
