package ledgerclient

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A besieged replica is alone, and so flooded by others that it reads only one of our messages in each round.
type besieged struct {
	*Client
	now     protocol.Instant
	link    []wire.Value
	read    []wire.Value // The bodies of the requests.
	refusal protocol.Refusal
	silent  bool // It answers no request.
}

const besiegedRound = 20 * time.Millisecond

func newBesieged() *besieged {
	b := &besieged{Client: New(&config.Ledger{Replicas: []string{"L/0"}}, new(node.Outbox)), now: 1}
	b.KeepClear()
	b.Step(b.now, "L/0", &protocol.Leading{Term: 1})
	b.run(besiegedRound)
	return b
}

func (b *besieged) run(d time.Duration) {
	for range d / besiegedRound {
		b.now = b.now.Add(besiegedRound)
		b.Ready(b.now)
		for _, e := range b.out.Take().Send {
			b.link = append(b.link, e.Message)
		}
		if len(b.link) > 0 {
			b.take(b.link[0])
			b.link = b.link[1:]
		}
	}
}

func (b *besieged) take(message wire.Value) {
	switch m := message.(type) {
	case *protocol.Echo:
		b.Step(b.now, "L/0", &protocol.Echo{Number: m.Number, Answer: true})
	case *protocol.Request:
		b.read = append(b.read, m.Body)
		if !b.silent {
			b.Step(b.now, "L/0", &protocol.Reply{Tag: m.Tag, Refusal: b.refusal})
		}
	}
}

func (b *besieged) junk(n int) {
	for range n {
		b.Do(b.now, &protocol.Void{}, nil)
		b.Do(b.now, &protocol.HandBack{}, nil)
		b.Do(b.now, &protocol.Find{}, nil)
	}
}

func TestAPressingClaimWaitsBehindLittleInALoneReplicasLink(t *testing.T) {
	for name, fill := range map[string]func(*besieged){
		"other requests": func(b *besieged) { b.junk(5000) },
		"claims that are not pressing": func(b *besieged) {
			for range 5000 {
				b.ClaimNow(b.now, "", &protocol.Claim{}, b.now.Add(time.Hour), nil)
			}
		},
		"requests that are repeated on a new link": func(b *besieged) {
			b.Step(b.now, "L/0", node.Down{})
			b.junk(5000)
			b.Step(b.now, "L/0", &protocol.Leading{Term: 1})
		},
		"requests that were busy": func(b *besieged) {
			b.refusal = protocol.Busy
			b.junk(5000)
			b.run(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, pressingIn := range []time.Duration{0, 5 * time.Second} {
				b, claim, poll := newBesieged(), &protocol.Claim{}, &protocol.Executions{}
				fill(b)
				b.run(time.Second)
				b.ClaimNow(b.now, "", claim, b.now.Add(pressingIn), nil)
				b.Do(b.now, poll, nil)
				b.run(pressingIn + 1200*time.Millisecond)
				if !slices.Contains(b.read, wire.Value(claim)) || !slices.Contains(b.read, wire.Value(poll)) {
					t.Errorf("a claim that is pressing in %v, or the poll that it may need, is among %d unread messages", pressingIn, len(b.link))
				}
			}
		})
	}
}

// Replies may wait for a slow commit, or for the stream.
func TestEveryRequestReachesALoneReplicaOnceThoughItAnswersNone(t *testing.T) {
	b := newBesieged()
	b.silent = true
	b.junk(100)
	for i := range 100 {
		b.ClaimNow(b.now, "", &protocol.Claim{}, b.now.Add(time.Duration(i)*time.Second), nil)
	}
	if b.run(2 * time.Minute); len(b.read) != 400 {
		t.Errorf("it has read %d requests of 400", len(b.read))
	}
}

func TestAnotherPartyHasItsTurnInALoneReplicasLink(t *testing.T) {
	b, honest := newBesieged(), &protocol.Void{Slot: protocol.Slot{Payer: "honest"}}
	b.junk(5000)
	b.run(time.Second)
	b.Do(b.now, honest, nil)
	if b.run(2 * time.Second); !slices.Contains(b.read, wire.Value(honest)) {
		t.Error("its request waits behind the flood")
	}
}

func TestPressingClaimsKeepNothingElseOutOfTheLink(t *testing.T) {
	b := newBesieged()
	for range 2 * maxUnread {
		b.ClaimNow(b.now, "", &protocol.Claim{}, b.now, nil)
	}
	if b.Do(b.now, &protocol.Prepare{}, nil); b.Queued() > 0 {
		t.Error("an escrow waits for room")
	}
}
