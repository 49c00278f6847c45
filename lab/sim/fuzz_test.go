package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func FuzzSendersWallet(f *testing.F)   { fuzzLife(f, "A/wallet") }
func FuzzConnector(f *testing.F)       { fuzzLife(f, "c0") }
func FuzzReceiversWallet(f *testing.F) { fuzzLife(f, "C/wallet") }

// fuzzLife records all that one node is told while payments succeed, fail and are
// rerouted. Each run plays that to a fresh core, with a message of the fuzzer's in
// place of one or ahead of it. Nobody can crash the node, and nobody but its own
// ledgers can have it pay out or accept where it otherwise did not.
func fuzzLife(f *testing.F, name string) {
	tape := record(f, name)
	honest := tape.play(f, tape.inputs)
	if len(honest) == 0 && name != "A/wallet" {
		f.Fatal("the recording does not play")
	}
	members := tape.config.Network.Members
	for i, in := range tape.inputs {
		if in.data != nil {
			sender := slices.IndexFunc(members, func(m config.Member) bool { return m.Name == in.from })
			f.Add(uint16(i), uint8(sender), i%2 == 0, in.data)
		}
	}
	f.Fuzz(func(t *testing.T, at uint16, sender uint8, instead bool, data []byte) {
		i, from := int(at)%len(tape.inputs), members[int(sender)%len(members)]
		inputs := slices.Insert(slices.Clone(tape.inputs), i, input{now: tape.inputs[i].now, from: from.Name, data: data})
		if instead && inputs[i+1].from == from.Name {
			inputs = slices.Delete(inputs, i+1, i+2)
		}
		trusted := from.Role == config.Replica && (name == "c0" && from.Ledger != "C" || from.Ledger == tape.config.Self().Ledger)
		for deed := range tape.play(t, inputs) {
			if !trusted && !honest[deed] {
				t.Errorf("%s had it act on %s", from.Name, deed)
			}
		}
	})
}

// A tape is a core that notes its inputs.
type tape struct {
	node.Core
	config *config.Node
	inputs []input
}

type input struct {
	now   protocol.Instant
	from  string
	data  []byte // A message, or else
	local any
}

func (t *tape) Step(now protocol.Instant, from string, in any) {
	switch m := in.(type) {
	case wire.Value:
		t.inputs = append(t.inputs, input{now: now, from: from, data: wire.EncodeMessage(m)})
	case node.Down:
		t.inputs = append(t.inputs, input{now: now, from: from, local: in})
	}
	t.Core.Step(now, from, in)
}

// order notes what the simulated customer is about to do, without its ties to the world.
func (t *tape) order(now protocol.Instant, o client.Order) {
	t.inputs = append(t.inputs, input{now: now, local: wallet.Call(func(w *wallet.Wallet) { w.Pay(o, nil) })})
}

func record(f *testing.F, name string) *tape {
	s := newStory(nil, lines(nil, `ledger A replicas=1
		ledger B replicas=1
		ledger C replicas=1
		connector c0 on=(A,B)
		connector cheap on=(B,C)
		connector dear on=(B,C) fee=5`))
	defer s.close()
	m := s.named[name]
	m.kill(kept)
	if m.config.Wallet != nil {
		m.config.Wallet.AutoAccept = true
	}
	m.start()
	t := &tape{Core: m.process.core, config: m.config}
	m.process.core = t
	s.runUntil(s.now.Add(3 * time.Second))
	for _, l := range lines(nil, `pay atomic
		pay universal mode=universal
		pay nobody to=C:99
		cheat cheap stall
		pay stalled
		pay stalled-universal mode=universal`) {
		if s.step(l); l.verb == "pay" && name == "A/wallet" {
			t.order(s.now, s.byKey[l.word(0)].Order)
		}
		s.runUntil(s.now.Add(600 * ms))
	}
	s.runUntil(s.now.Add(5 * time.Second))
	return t
}

func (in *input) decode() any {
	m, err := wire.DecodeMessage(in.data)
	if err != nil {
		return in.local
	}
	return m
}

// play returns the onward slots that the core fills, and the payments that it accepts.
func (t *tape) play(tb testing.TB, inputs []input) (deeds map[protocol.Hash]bool) {
	var core node.Core
	var err error
	if t.config.Wallet != nil {
		core, err = wallet.New(t.config, inputs[0].now)
	} else {
		core, err = connector.New(t.config, inputs[0].now)
	}
	if err != nil {
		tb.Fatal(err)
	}
	deeds = map[protocol.Hash]bool{}
	ready := func(now protocol.Instant) {
		for _, e := range core.Ready(now).Send {
			if len(wire.EncodeMessage(e.Message)) > link.MaxMessage {
				tb.Errorf("%s would hang up on a %T", e.To, e.Message)
			}
			if r, ok := e.Message.(*protocol.Request); ok {
				e.Message = r.Body
			}
			switch m := e.Message.(type) {
			case *protocol.Prepare:
				if t.config.Wallet == nil {
					deeds[m.Key] = true
				}
			case *protocol.Claim:
				deeds[protocol.Hash(m.Escrow)] = true
			case *protocol.Submit:
				for _, r := range m.Responses() {
					if r.Accept {
						deeds[protocol.Hash(r.Terms.ID())] = true
					}
				}
			}
		}
	}
	for _, in := range inputs {
		ready(in.now)
		core.Step(in.now, in.from, in.decode())
	}
	ready(inputs[len(inputs)-1].now.Add(time.Hour))
	return deeds
}
