package closings

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file answers questions about deadlines that are closed. Callers take turns, one job at a time.

const (
	// turnQuestions are answered in one job.
	turnQuestions = 256
	// A caller's questions beyond maxWaiting are dropped, and it asks again.
	maxWaiting = protocol.MaxQuestions
	// A question costs its caller a token, and each closing that it has opened fileCost more.
	// So one that scatters its questions takes at most about half of a processor.
	tokenRate = 2000
	fileCost  = 8
)

type question struct {
	caller    string
	committee protocol.CommitteeID
	protocol.Rank
	sealed  bool // Its closing is known to exist.
	awaited bool // That was yet to be copied when the job began.
}

type answering struct {
	waiting flow.Queue[question]
	tokens  flow.Limit
	reading bool
}

func newAnswering() answering {
	return answering{tokens: flow.Limit{PerSecond: tokenRate, Burst: 2 * maxWaiting}}
}

// Ask has a caller sent a payment's certificate from its closing. If that is known to be sealed, and cannot be read, the answer is Unarchived.
func (k *Keeper) Ask(caller string, terms *protocol.Terms, sealed bool) {
	if terms.Deadline > 0 && k.waiting.Len(caller) < maxWaiting && k.tokens.Allow(k.now, caller, 1) {
		k.waiting.Push(question{caller, terms.Committee, protocol.Rank{Deadline: terms.Deadline, Payment: terms.ID()}, sealed, false}, 1, caller)
	}
}

func (k *Keeper) answer() {
	if k.reading || k.waiting.Len() == 0 {
		return
	}
	first, _ := k.waiting.Pop()
	caller, questions := first.caller, []question{first}
	for len(questions) < turnQuestions && k.waiting.Len(caller) > 0 {
		questions = append(questions, k.waiting.Take(caller))
	}
	for i, q := range questions {
		questions[i].awaited = k.awaits(q.committee, q.Deadline)
	}
	k.reading = true
	k.do(func(shelf closing.Shelf) Done {
		replies := lookUp(shelf, questions)
		return func() {
			k.reading = false
			k.tokens.Charge(k.now, caller, fileCost*len(replies))
			for _, r := range replies {
				k.send(caller, r)
			}
		}
	})
}

// A reply is to some questions about one closing.
type reply struct {
	questions []question
	verdicts  wire.Value
	failure   error
}

func (k *Keeper) send(caller string, r reply) {
	if r.failure == nil {
		k.out.Send(caller, r.verdicts)
		return
	}
	m := &protocol.Unarchived{Committee: r.questions[0].committee}
	for _, q := range r.questions {
		if q.sealed {
			m.Payments = append(m.Payments, q.Payment)
		}
	}
	if m.Payments == nil {
		return
	}
	k.out.Send(caller, m)
	if first := r.questions[0]; !k.doubt(m.Committee, first.Deadline) && !first.awaited {
		k.note(unread, r.failure)
	}
}

func lookUp(shelf closing.Shelf, questions []question) (replies []reply) {
	slices.SortFunc(questions, func(a, b question) int { return cmp.Or(a.committee.Compare(b.committee), a.Compare(b.Rank)) })
	for questions = slices.Compact(questions); len(questions) > 0; {
		first := questions[0]
		span, found, err := shelf.Next(first.committee, first.Deadline-1)
		end := span.Until
		if err != nil {
			end = max(span.From, first.Deadline) // Later ones may be at hand.
		} else if !found {
			end = protocol.Never
		} else if !span.Has(first.Deadline) {
			end, found = span.From, false
		}
		n := slices.IndexFunc(questions, func(q question) bool { return q.committee != first.committee || q.Deadline > end })
		if n < 0 {
			n = len(questions)
		}
		r := reply{questions: questions[:n], failure: err}
		if found {
			r.verdicts, r.failure = prove(shelf, span, r.questions)
		} else if err == nil {
			r.failure = fmt.Errorf("%s has no closing of committee %s for the deadline %s", shelf.Archive, first.committee, first.Deadline.Time().Format(time.RFC3339Nano))
		}
		replies, questions = append(replies, r), questions[n:]
	}
	return replies
}

func prove(shelf closing.Shelf, span closing.Span, questions []question) (m *protocol.Verdicts, err error) {
	id := questions[0].committee
	err = shelf.Use(id, span, func(file io.ReaderAt, size int64) error {
		r, err := closing.Read(file, size)
		if err != nil {
			return err
		}
		m, err = &protocol.Verdicts{Seal: r.Seal, Leaves: make([]protocol.Leaf, len(questions))}, r.Is(id, span)
		for i := 0; i < len(questions) && err == nil; i++ {
			m.Leaves[i], err = r.Prove(questions[i].Rank)
		}
		return err
	})
	return m, err
}
