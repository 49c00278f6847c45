package ledgerclient

import (
	"encoding/binary"
	"fmt"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A payer has one Prepare under way, and notes what it is told.
type payer struct {
	*Client
	out   node.Outbox
	watch protocol.Watch
	tag   uint64
	told  []string
}

func newPayer() *payer {
	p := new(payer)
	p.Client = New(&config.Ledger{Replicas: []string{"L/0"}}, &p.out)
	p.Watch(protocol.Watch{Places: 4}, func(m *protocol.Changes) {
		for _, e := range m.Escrows {
			p.told = append(p.told, fmt.Sprint(e.Amount, " ", e.State))
		}
	})
	p.Prepare(1, &protocol.Prepare{Amount: 7, Terms: protocol.Terms{Mode: protocol.Universal}}, 0, nil, func(r *protocol.Reply) {
		p.told = append(p.told, "reply"+string(r.Refusal))
	})
	p.hear(&protocol.Leading{Term: 1})
	return p
}

func (p *payer) hear(message any) {
	p.Step(1, "L/0", message)
	p.Ready(1)
	for _, e := range p.out.Take().Send {
		switch m := e.Message.(type) {
		case *protocol.Watch:
			p.watch = *m
		case *protocol.Request:
			p.tag = m.Tag
		}
	}
}

func (p *payer) prepared() *protocol.Changes {
	return &protocol.Changes{Stream: p.watch.Stream, Cursor: 1, Briefs: protocol.AppendBriefs(nil, []protocol.Brief{{Cursor: 1, Place: 1, Tag: p.tag}}), Done: binary.AppendUvarint(nil, p.tag)}
}

func (p *payer) executed() *protocol.Changes {
	return &protocol.Changes{Stream: p.watch.Stream, Cursor: 2, Briefs: protocol.AppendBriefs(nil, []protocol.Brief{{Cursor: 2, Place: 1, State: protocol.Executed}})}
}

func TestAPayerIsShownItsOwnEscrowBeforeTheReply(t *testing.T) {
	p := newPayer()
	p.hear(p.prepared())
	if p.hear(p.executed()); fmt.Sprint(p.told) != "[7 prepared reply 7 executed]" {
		t.Errorf("it was told %q", p.told)
	}
}

// A repeat of the Prepare was refused at once, and the first was then carried out.
func TestAStreamThatNamesAForgottenRequestBeginsAgainWithNothingMissed(t *testing.T) {
	p := newPayer()
	first := p.watch
	p.hear(&protocol.Reply{Tag: p.tag, Refusal: protocol.OverLimit})
	prepared, executed := p.prepared(), p.executed()
	p.hear(prepared)
	if p.hear(executed); p.watch.Stream == first.Stream || p.watch.After != 0 || p.Cursor() != 0 || len(p.told) != 1 {
		t.Errorf("it watches with %+v, and was told %q", p.watch, p.told)
	}
}

func TestARequestIsAnsweredByAStreamThatHasBeenReplaced(t *testing.T) {
	p := newPayer()
	stale := p.prepared()
	p.ShowHeldAgain()
	if p.hear(stale); fmt.Sprint(p.told) != "[reply]" {
		t.Errorf("it was told %q", p.told)
	}
}
