package cheats

import (
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/protocol"
)

const (
	// batchEvery is about as often as an honest collector sends a batch.
	batchEvery = 10 * time.Millisecond
	// learnEvery is how often the core is left to make a batch, which shows the committee's epoch.
	learnEvery = time.Second
	maxItems   = 256
	maxOpen    = 256
)

// A plot is what a cheating collector does with a batch.
type plot int

const (
	withholdSeal plot = iota // The batch is true, and nobody gets its seal.
	leakSeal                 // The batch is true, and only one ledger gets its seal.
	makeUp                   // The batch says the opposite of what the receivers said in time.
	splitBatch               // Half of the members get the true batch, and half the one made up.
	plots
)

// A collector makes the batches of the payments that a committee's first member cheats on.
type collector struct {
	key  protocol.PrivateKey
	will *Will
	out  *node.Outbox

	model         *notary.Batch // The core's latest.
	learned, sent protocol.Instant
	waiting       [plots][]answer
	open          []*ballot
}

// An answer is a receiver's, with the leaders of its payment's ledgers.
type answer struct {
	*protocol.Submit
	timely  bool
	leaders []string
}

// A ballot is a batch that waits for every member's signature.
type ballot struct {
	plot
	seal    protocol.Seal
	proven  []protocol.Proven
	leaders []string
}

// take queues an answer for a batch, and reports whether the core should hear it too.
func (c *collector) take(now protocol.Instant, how How, a answer) (pass bool) {
	var p plot
	switch how {
	case Censor:
		return false
	case Silent:
		p = withholdSeal
	case Lie:
		p = makeUp
	case Equivocate:
		p = []plot{leakSeal, splitBatch}[c.will.dice(a.Terms.ID(), "plot", 2)]
	}
	if len(c.waiting[p]) < maxItems {
		c.waiting[p] = append(c.waiting[p], a)
	}
	if c.model != nil && now.Sub(c.learned) < learnEvery {
		return false
	}
	c.learned = now
	return true
}

// flush sends the batches that are due to the other members.
func (c *collector) flush(now protocol.Instant, peers []string) {
	if c.model == nil || now.Sub(c.sent) < batchEvery {
		return
	}
	for p := range plots {
		answers := c.waiting[p]
		if len(answers) == 0 {
			continue
		}
		c.waiting[p], c.sent = nil, now
		switch p {
		case withholdSeal, leakSeal:
			c.propose(p, answers, false, peers)
		case makeUp:
			c.propose(p, answers, true, peers)
			c.will.Count("batches_made_up")
		case splitBatch:
			c.propose(p, answers, false, peers[:len(peers)/2])
			c.propose(p, answers, true, peers[len(peers)/2:])
			c.will.Count("batches_split")
		}
	}
}

// propose names no deputy and no other scribe, so that the seal is the collector's alone.
func (c *collector) propose(p plot, answers []answer, lie bool, to []string) {
	m := &notary.Batch{Within: c.model.Within, Epoch: c.model.Epoch, History: c.model.History}
	b := &ballot{plot: p}
	var verdicts []protocol.Verdict
	for _, a := range answers {
		finding := notary.Declined
		if lie && !a.timely || !lie && a.Accept {
			finding = notary.Accepted
		}
		o := notary.Observe(&a.Terms, finding, a.Signature)
		m.Items, verdicts = append(m.Items, notary.Item{Observation: o, Ledgers: a.Ledgers}), append(verdicts, o.Verdict(a.Terms.ID()))
		b.leaders = append(b.leaders, a.leaders...)
	}
	tree := protocol.NewTree(verdicts, m.History)
	for i, verdict := range verdicts {
		b.proven = append(b.proven, protocol.Proven{Verdict: verdict, Path: tree.Path(i)})
	}
	b.seal = protocol.Seal{Committee: m.Committee, Unanimous: true, Height: m.Epoch, Root: tree.Root()}
	b.seal.Votes = []protocol.Vote{{Signature: c.key.Sign(b.seal.Statement())}}
	c.open = append(c.open[max(len(c.open)-maxOpen, 0):], b)
	for _, peer := range to {
		c.out.Send(peer, m)
	}
}

// count takes a member's answer to a batch. Should every member sign one that
// was made up, the ledgers get its seal, so that the audit sees the harm.
func (c *collector) count(member, members int, m *notary.Countersignature) {
	i := slices.IndexFunc(c.open, func(b *ballot) bool { return b.seal.Root == m.Root })
	if i < 0 || slices.ContainsFunc(c.open[i].seal.Votes, func(v protocol.Vote) bool { return v.Member == member }) {
		return
	}
	if !m.Signed {
		c.will.Count("batches_refused")
		return
	}
	b := c.open[i]
	b.seal.Votes = append(b.seal.Votes, protocol.Vote{Member: member, Signature: m.Signature})
	if len(b.seal.Votes) < members {
		return
	}
	slices.SortFunc(b.seal.Votes, func(a, b protocol.Vote) int { return a.Member - b.Member })
	leaders := slices.Compact(slices.Sorted(slices.Values(b.leaders)))
	switch b.plot {
	case withholdSeal:
		leaders = nil
		c.will.Count("seals_withheld")
	case leakSeal:
		leaders = leaders[:min(len(leaders), 1)]
		c.will.Count("seals_leaked")
	}
	for _, leader := range leaders {
		c.out.Send(leader, &protocol.Verdicts{Seal: b.seal, Proven: b.proven})
	}
}
