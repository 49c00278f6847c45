package tally

import (
	"slices"
	"testing"

	"example.com/relay/internal/notary/ballot"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A hall is a count of four members, and a batch of two acceptances.
type hall struct {
	*Count
	keys    []protocol.PrivateKey
	answers *batch.Batch
}

func newHall() *hall {
	h, committee := new(hall), new(protocol.Committee)
	for i := range byte(4) {
		h.keys = append(h.keys, protocol.KeyFromSeed(protocol.Hash{i}))
	}
	slices.SortFunc(h.keys, func(a, b protocol.PrivateKey) int { return a.Public().Compare(b.Public()) })
	for _, key := range h.keys {
		committee.Members = append(committee.Members, firms.Member(key.Public()))
	}
	h.Count = upgraded(committee)
	receiver := protocol.KeyFromSeed(protocol.Hash{9})
	plain := protocol.Terms{Mode: protocol.Atomic, Committee: h.id, Deadline: 1, Receiver: receiver.Public().Key()}
	full := plain
	full.Parties, full.Consents, full.Prompt = protocol.Hash{1}, protocol.Hash{2}, true
	h.answers = batch.Of(receiver.Submit(protocol.Response{Terms: plain, Accept: true}, protocol.Response{Terms: full, Accept: true}))
	return h
}

func (h *hall) vote(member int) Vote {
	m := &protocol.Votes{Committee: h.id, Fast: true, Epoch: h.EpochHistory, Member: member, Roots: []protocol.Hash{{1}, h.answers.Tree().Root()}}
	ballot.Sign(m, h.keys[member], new(protocol.Verified))
	return Vote{member, m.Roots, m.Signature}
}

// enter counts a block of one entry, and returns its verdicts.
func (h *hall) enter(e Entry) (verdicts []protocol.Verdict) {
	e.Committee = h.id
	e.Signature = h.keys[e.Member].Sign(e.Digest())
	for _, p := range h.Apply([][]byte{wire.Encode(&e)}, new(nosy)).Pages {
		verdicts = append(verdicts, p.Verdicts()...)
	}
	return verdicts
}

func TestCarriedVotesDecideOnlyWhatTheirAuthorsEntriesWould(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*hall, *Carried)
		want  int
	}{
		"nothing is wrong":           {func(*hall, *Carried) {}, 2},
		"only f have voted":          {func(_ *hall, m *Carried) { m.Votes = m.Votes[:1] }, 0},
		"one member votes twice":     {func(_ *hall, m *Carried) { m.Votes[1] = m.Votes[0] }, 0},
		"a vote is another member's": {func(_ *hall, m *Carried) { m.Votes[1].Member = 3 }, 0},
		"a vote is no member's":      {func(_ *hall, m *Carried) { m.Votes[1].Member = -1 }, 0},
		"the acceptance is false":    {func(_ *hall, m *Carried) { m.Batches[0].Signature[0]++ }, 0},
		"the batch is empty":         {func(_ *hall, m *Carried) { m.Batches[0].Answers = nil }, 0},
		"a voter has begun a life":   {func(h *hall, _ *Carried) { h.enter(Entry{Member: 1, Life: 1, Nonce: protocol.Hash{1}}) }, 0},
		"a voter has said no to the second": {func(h *hall, _ *Carried) {
			h.enter(Entry{Member: 1, Observations: []Observation{Line(h.answers, 1).AsLapsed()}})
		}, 1},
	} {
		h := newHall()
		m := Carried{[]batch.Batch{*h.answers}, []Vote{h.vote(1), h.vote(2)}}
		test.spoil(h, &m)
		if got := h.enter(Entry{Carried: m}); !slices.Equal(got, h.answers.Verdicts()[:test.want]) {
			t.Errorf("%s: the verdicts are %v", name, got)
		}
	}
}
