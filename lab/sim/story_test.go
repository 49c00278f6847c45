package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/cheats"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// TestStories plays the scripts in testdata. Each block is "network" or "play",
// and then a step on each line; see declare and step. Its output is the refusals
// and losses that were heard, and each order whose escrows or answer changed.
// The audit checks every promise throughout, as it does for a seed.
//
// Run with -rewrite to regenerate the outputs, and with TRACE=1 to see every message.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *story
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) (output string) {
			defer func() {
				if err := asError(recover()); err != nil {
					d.Fatalf(t, "%v", err)
				}
			}()
			if d.Cmd == "network" {
				s.end()
				s = newStory(t, lines(t, d.Input))
				s.spec.signedLost = true // Or an origin would cover for a connector that fails to claim.
				return ""
			}
			for _, l := range lines(t, d.Input) {
				s.step(l)
			}
			return s.news()
		})
		s.end()
	})
}

// A line is one step of a script.
type line struct {
	t    *testing.T
	verb string
	args []datadriven.CmdArg
}

func lines(t *testing.T, input string) (steps []line) {
	for text := range strings.Lines(input) {
		verb, args, err := datadriven.ParseLine(strings.TrimSpace(text))
		if err != nil {
			t.Fatal(err)
		}
		steps = append(steps, line{t, verb, args})
	}
	return steps
}

func (l line) word(i int) string { return l.args[i].Key }

func (l line) has(key string) bool {
	return slices.ContainsFunc(l.args, func(a datadriven.CmdArg) bool { return a.Key == key })
}

func (l line) list(key string, otherwise ...string) []string {
	for _, a := range l.args {
		if a.Key == key {
			return a.Vals
		}
	}
	return otherwise
}

func (l line) text(key, otherwise string) string { return l.list(key, otherwise)[0] }

func (l line) number(key string, otherwise int) int {
	n, err := strconv.Atoi(l.text(key, strconv.Itoa(otherwise)))
	if err != nil {
		l.t.Fatal(err)
	}
	return n
}

func (l line) hop(key string) protocol.Hop {
	amount, _ := strconv.Atoi(l.list(key)[2])
	return protocol.Hop{Ledger: l.list(key)[0], Payee: l.list(key)[1], Amount: protocol.Amount(amount)}
}

func (l line) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		l.t.Fatal(err)
	}
	return d
}

type story struct {
	*world
	t       *testing.T
	undo    []func()
	heard   []string
	printed map[string]string
	sent    map[[2]string]bool        // Each node's name, with each type that it has sent.
	locks   map[string]*protocol.Lock // The last that each connector was sent.
}

func newStory(t *testing.T, declarations []line) *story {
	s := &story{world: newWorld(rand.New(rand.NewPCG(1, 0)), nil), t: t, printed: map[string]string{}, sent: map[[2]string]bool{}}
	s.locks = map[string]*protocol.Lock{}
	if os.Getenv("TRACE") != "" {
		s.trace = os.Stdout
	}
	network := &spec{
		notaries: []string{"N0", "N1", "N2", "N3"}, downtime: time.Second, latency: 4 * ms, sync: 2 * ms, block: 20 * ms,
		bounds: protocol.Bounds{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
	}
	for _, l := range declarations {
		declare(network, l)
	}
	s.listener = func(from *machine, e node.Envelope) { s.listen(from, e.Message) }
	s.audit.untimely = true
	s.open(network)
	s.runUntil(s.now.Add(warmUp))
	return s
}

func declare(s *spec, l line) {
	t := trust{l.list("trust", s.notaries...), 1}
	switch l.verb {
	case "notaries": // N0 N1 ...
		s.notaries = nil
		for i := range l.args {
			s.notaries = append(s.notaries, l.word(i))
		}
	case "paired": // MEMBER. It has two nodes.
		s.paired = append(s.paired, l.word(0))
	case "roomless": // Connectors do not tell their room, so every payment is proposed.
		s.roomless = true
	case "crowded": // Each ledger has a thousand more customers.
		s.crowd = 1000
	case "sleepy": // Wallets link only to the peers in use.
		s.sleepy = true
	case "automatic": // Every account accepts automatically, until it chooses otherwise.
		s.autoAccept = true
	case "downtime": // DURATION
		s.downtime = l.duration(l.word(0))
	case "found-ahead":
		s.foundAhead = true
	case "ledger": // ID [replicas=3] [trust=(...)] [padding=0s]
		s.ledgers = append(s.ledgers, ledgerSpec{id: l.word(0), replicas: l.number("replicas", 3), trust: t, padding: l.duration(l.text("padding", "0s"))})
	case "connector": // NAME on=(A,B) [rate=100] [fee=1] [money=100000] [trust=(...)] [standby] [standby-claims] [unlimited] [universal=50] [atomic-only]
		s.connectors = append(s.connectors, connectorSpec{
			name: l.word(0), ledgers: l.list("on"), rate: [2]uint64{uint64(l.number("rate", 100)), 100}, trust: t, standby: l.has("standby"), relies: l.has("standby-claims"),
			fee: protocol.Amount(l.number("fee", 1)), money: protocol.Amount(l.number("money", 100_000)),
			universal: l.number("universal", 0), atomicOnly: l.has("atomic-only"),
			limits: config.Limits{Off: l.has("unlimited")},
		})
	default:
		l.t.Fatalf("cannot declare %q", l.verb)
	}
}

func (s *story) step(l line) {
	switch l.verb {
	case "pay": // KEY [from=] [to=] [amount=100] [max=] [mode=atomic] [deadline=10s] [receiver=accept] [after=0s]
		s.pay(l)
	case "auto-accept": // account=ADDRESS [off]
		address, _ := protocol.ParseAddress(l.text("account", ""))
		s.walletFor(address.String()).call(func(_ *process, w *wallet.Wallet) {
			w.Choose(address.Account, !l.has("off"), func(struct{}, *client.Error) {})
		})
	case "repeat": // KEY [amount=]
		o := s.byKey[l.word(0)]
		request := o.Order
		request.Amount = int64(l.number("amount", int(o.Amount)))
		delete(s.printed, o.Key)
		s.place(o, request)
	case "propose": // CONNECTOR [ledgers=(A,B)] [in=101] [out=100] [mode=universal] [deadline=10s] [gap=10s] [payee=0]
		s.propose(l)
	case "invite": // LEDGER [sender=A:0] [receiver=LEDGER:0] [key=its wallet's] [mode=universal] [deadline=10s] [margin=10s]
		s.invite(l)
	case "steal": // TRICK [forgetful]. The first ledger's wallet plays it on the first connector, which may lose its memory after each step.
		s.steal(l)
	case "squat": // WALLET CONNECTOR out=(LEDGER,PAYEE,AMOUNT) [deadline=]. It sends its own version of the last Lock that the connector was sent.
		s.squat(l)
	case "presume": // CONNECTOR WALLET out=(LEDGER,PAYEE,AMOUNT). It consents to the last Lock that it was sent, with no escrow to show for it.
		s.presume(l)
	case "hand-back": // KEY. Its first connector does, whatever it has paid.
		first := s.byKey[l.word(0)].slots[0]
		s.named[first.Payee].inject(s.leader(first.ledger), &protocol.Request{Tag: ownTags, Body: &protocol.HandBack{Escrow: first.ID}})
	case "disown": // KEY. Its receiver's wallet says that it is withdrawn, as one might that had forgotten it.
		o := s.byKey[l.word(0)]
		s.walletFor(o.Receiver).inject(s.walletFor(o.Sender), &protocol.Progress{Payment: o.slots[0].Terms.ID(), Refusal: protocol.Withdrawn})
	case "chatter": // Every connector shows each wallet that it is alive, as it would by carrying payments.
		for _, c := range s.all(config.Connector) {
			for _, wallet := range s.all(config.Wallet) {
				c.process.send(node.Envelope{To: wallet.Name, Message: &protocol.Echo{Answer: true}})
			}
			c.process.flush()
		}
		s.runUntil(s.now.Add(50 * ms))
	case "wait": // DURATION
		s.runUntil(s.now.Add(l.duration(l.word(0))))
	case "until": // NODE sends=TYPE. It returns at the end of the round that sends it.
		clear(s.sent)
		awaited := [2]string{s.nodes(l.word(0))[0].Name, l.text("sends", "")}
		for end := s.now.Add(time.Minute); !s.sent[awaited]; s.runUntil(s.agenda.Next()) {
			if s.now > end {
				l.t.Fatalf("%s never sent that", l.word(0))
			}
		}
	case "settle":
		s.audit.settle()
		// A connector may still be dialling the ledger that has refunded its escrow. If it never reports the loss, the story's end says so.
		s.audit.await(time.Second, func() bool {
			return !slices.ContainsFunc(s.audit.losses, func(d deed) bool { return s.audit.reported[d] == "" })
		})
	case "kill": // NODE [disk=kept]
		s.crash(fate(l.text("disk", "kept")), s.nodes(l.word(0))...)
	case "reboot": // NODE. It loses power, and is back at once.
		s.crash(synced, s.nodes(l.word(0))...)()
	case "start":
		for _, m := range s.nodes(l.word(0)) {
			m.start()
		}
	case "pause":
		s.undo = append(s.undo, s.freeze(s.nodes(l.word(0))[0]))
	case "cut": // FROM TO, one way.
		s.undo = append(s.undo, s.partition(s.nodes(l.word(0)), s.nodes(l.word(1)), true))
	case "delay": // NODE NODE DURATION
		s.undo = append(s.undo, s.delay(s.nodes(l.word(0)), s.nodes(l.word(1)), l.duration(l.word(2))))
	case "slow": // LEDGER DURATION
		s.undo = append(s.undo, s.slowCommits(l.duration(l.word(1)), l.word(0)))
	case "cheat": // NODE HOW
		s.undo = append(s.undo, s.misbehave(s.named[l.word(0)], cheats.How(l.word(1))))
	case "skew": // NODE DURATION
		for _, m := range s.nodes(l.word(0)) {
			s.undo = append(s.undo, s.skewClock(l.duration(l.word(1)), m))
		}
	case "heal": // Ends each of the last six.
		for _, undo := range s.undo {
			undo()
		}
		s.undo = nil
	case "loosen": // LEDGER DURATION. Its operator promises commits that much later, and everybody hears at once.
		for _, m := range s.machines {
			m.reload(func(next *config.Node) {
				next.Network.Ledgers[slices.IndexFunc(next.Network.Ledgers, func(x config.Ledger) bool { return x.ID == l.word(0) })].CommitMS += int(l.duration(l.word(1)) / ms)
			})
		}
	case "committees": // Tells the members of each.
		var all []string
		for _, log := range s.logs {
			all = append(all, fmt.Sprint("a committee of ", log.members))
		}
		s.heard = append(s.heard, slices.Sorted(slices.Values(all))...)
	case "committee-of": // KEY. Tells the members of the one that its last attempt names.
		slots, names := s.byKey[l.word(0)].slots, []string{}
		for _, identity := range s.audit.committees[slots[len(slots)-1].Terms.Committee].Identities() {
			names = append(names, s.directory.Identified(identity).Name)
		}
		s.heard = append(s.heard, fmt.Sprint(l.word(0), " went to ", names))
	case "locks": // Tells how many have left since it last did.
		for _, when := range []string{"Locks at once", "Locks after the sender's hop"} {
			s.heard = append(s.heard, fmt.Sprint(when, ": ", s.counts[when]))
			delete(s.counts, when)
		}
	case "beyond-bounds": // From here on, a reported loss is no breach.
		s.audit.beyondBounds = true
	case "spares": // From here on, origins get receivers' signatures too.
		s.spec.signedLost = false
	default:
		l.t.Fatalf("there is no step %q", l.verb)
	}
}

// nodes reads a node's name, or else A for all of a ledger's replicas, A/leader or A/follower.
func (s *story) nodes(name string) []*machine {
	switch ledger, which, _ := strings.Cut(name, "/"); {
	case s.directory.Ledger(name) != nil:
		return s.replicas(name)
	case which == "leader":
		return []*machine{s.leader(ledger)}
	case which == "follower":
		return slices.DeleteFunc(s.replicas(ledger), func(m *machine) bool { return m == s.leader(ledger) })[:1]
	}
	return []*machine{s.named[name]}
}

func (s *story) pay(l line) {
	first, last := s.spec.ledgers[0].id, s.spec.ledgers[len(s.spec.ledgers)-1].id
	o := &order{
		Order: client.Order{
			Key: l.word(0), Memo: l.word(0), Sender: l.text("from", first+":0"), Receiver: l.text("to", last+":1"),
			Amount: int64(l.number("amount", 100)), MaxCost: int64(l.number("max", 10*customerBalance)),
			Mode: client.Mode(l.text("mode", "atomic")), Deadline: s.now.Add(l.duration(l.text("deadline", "10s"))).Time(),
		},
		action: workload.Action(l.text("receiver", "accept")), wait: l.duration(l.text("after", "0s")),
	}
	s.place(o, o.Order)
}

func (s *story) propose(l line) {
	ledgers, deadline := l.list("ledgers", "A", "B"), s.now.Add(l.duration(l.text("deadline", "10s")))
	m := &protocol.Propose{
		Tag: ownTags, Terms: protocol.Terms{Mode: protocol.Universal, Deadline: deadline},
		In:  protocol.Hop{Ledger: ledgers[0], Payee: l.word(0), Amount: protocol.Amount(l.number("in", 101))},
		Leg: protocol.Leg{Out: protocol.Hop{Ledger: ledgers[1], Payee: l.text("payee", "0"), Amount: protocol.Amount(l.number("out", 100))}},
	}
	m.Leg.Destination = ledgers[1]
	if l.text("mode", "") == "atomic" {
		m.Terms.Mode, m.Terms.Committee = protocol.Atomic, protocol.CommitteeID{1}
	} else {
		m.Leg.Out.Expiry, m.In.Expiry = deadline, deadline.Add(l.duration(l.text("gap", "10s")))
	}
	s.speak(l.word(0), m)
}

func (s *story) invite(l line) {
	to, deadline := walletOf(l.word(0)), s.now.Add(l.duration(l.text("deadline", "10s")))
	m := &protocol.Invite{Tag: ownTags, Details: protocol.Details{Amount: 100}, Expiry: deadline.Add(l.duration(l.text("margin", "10s")))}
	m.Details.Sender, _ = protocol.ParseAddress(l.text("sender", "A:0"))
	m.Details.Receiver, _ = protocol.ParseAddress(l.text("receiver", l.word(0)+":0"))
	m.Terms = protocol.Terms{Mode: protocol.Universal, Deadline: deadline, Receiver: s.named[l.text("key", to)].Key.Key(), Details: m.Details.Digest()}
	if l.text("mode", "") == "atomic" {
		m.Terms.Mode, m.Terms.Committee = protocol.Atomic, protocol.CommitteeID{1}
	}
	s.speak(to, m)
}

func (s *story) steal(l line) {
	victim, before := s.spec.connectors[0], len(s.audit.shown)
	for _, step := range s.world.steal(l.word(0), victim, s.audit.committee(), s.now.Add(8*time.Second)) {
		step()
		s.runUntil(s.now.Add(500 * ms))
		if l.has("forgetful") {
			s.crash(kept, s.named[victim.name])()
			s.runUntil(s.now.Add(time.Second))
		}
	}
	s.audit.settle()
	text := l.word(0) + ":"
	for _, e := range s.audit.shown[before:] {
		if e.State != protocol.Voided {
			text += fmt.Sprintf("\n  %s: %s pays %s %d, %s", e.ledger, e.Payer, e.Payee, e.Amount, e.State)
		}
	}
	s.heard = append(s.heard, text)
}

// squat needs only what the connector before is told: the terms, its own onward escrow and the requirements.
func (s *story) squat(l line) {
	squatter, victim, m := s.named[l.word(0)], s.named[l.word(1)], *s.locks[l.word(1)]
	leg := &protocol.Leg{Out: l.hop("out"), Consent: new(victim.config.Signer(s.now).Public())}
	if l.has("deadline") {
		m.Requirements = []protocol.Hash{protocol.Require(*leg.Consent, protocol.Link(m.Incoming, m.In, leg.Out))}
		m.Terms.Deadline, m.Terms.Consents = s.now.Add(l.duration(l.text("deadline", ""))), protocol.ConsentsOf(m.Requirements)
	}
	letter := protocol.NewPostbox(squatter.config.Signer(s.now)).Seal(*leg.Consent, m.Terms.ID(), m.Incoming, leg)
	m.Route = protocol.Route{Origin: squatter.Name, Letters: [][]byte{letter, []byte("for nobody")}}
	squatter.inject(victim, &m)
}

func (s *story) presume(l line) {
	connector, lock := s.named[l.word(0)], s.locks[l.word(0)]
	m := &protocol.Consented{Payment: lock.Terms.ID(), Consent: protocol.Consent{Link: protocol.Link(lock.Incoming, lock.In, l.hop("out"))}}
	connector.config.Signer(s.now).SignConsents([]*protocol.Consented{m})
	s.audit.deeds[deed{connector.Name, m.Payment}] = cheats.Forge
	connector.inject(s.named[l.word(1)], m)
}

// speak sends a message in the first wallet's name, to say what it never would.
func (s *story) speak(to string, m wire.Value) {
	p := s.named[walletOf(s.spec.ledgers[0].id)].process
	p.receive(nil, false, 0, func() { p.send(node.Envelope{To: to, Message: m}) })
	s.runUntil(s.now.Add(50 * ms))
}

func (s *story) listen(from *machine, message wire.Value) {
	say := func(format string, args ...any) {
		if text := from.Name + " " + fmt.Sprintf(format, args...); !slices.Contains(s.heard, text) {
			s.heard = append(s.heard, text)
		}
	}
	s.sent[[2]string{from.Name, reflect.TypeOf(message).Elem().Name()}] = true
	switch m := message.(type) {
	case *protocol.Request:
		s.listen(from, m.Body)
	case *protocol.Lock:
		s.locks[m.In.Payee] = m
	case *protocol.Answer:
		if m.Refusal != protocol.OK {
			say("refuses: %s", m.Refusal)
		} else if m.Tag == ownTags {
			say("agrees")
		}
	case *protocol.Progress:
		if m.Refusal != protocol.OK && from.Ledger == "" {
			say("will not forward: %s", m.Refusal)
		}
	}
}

var durations = regexp.MustCompile(`[0-9.]+m?s`)

func (s *story) news() string {
	out := s.heard
	s.heard = nil
	for _, o := range s.orders {
		if text := s.tell(o); text != s.printed[o.Key] {
			s.printed[o.Key], out = text, append(out, text)
		}
	}
	return strings.Join(out, "\n")
}

func (s *story) tell(o *order) string {
	text := o.Key + ": "
	switch a := o.answer; {
	case o.refusal != nil:
		text += o.refusal.Code
	case a == nil:
		text += "no answer"
	case a.Failure != nil:
		text += strings.TrimSuffix(fmt.Sprintf("%s, %s by %s", a.State, a.Failure.Code, a.Failure.By), " by ")
	default:
		text += fmt.Sprintf("%s, %s", a.State, a.Mode)
	}
	var hops func(e *entry, indent string)
	hops = func(e *entry, indent string) {
		if e.State == protocol.Voided && e.in != nil {
			text += fmt.Sprintf("\n%s%s: %s voided its slot", indent, e.ledger, e.Payer)
		} else if e.State != protocol.Voided {
			text += fmt.Sprintf("\n%s%s: %s pays %s %d, %s", indent, e.ledger, e.Payer, e.Payee, e.Amount, e.State)
		}
		if e.State == protocol.Refunded && e.SettledAt < max(e.Expiry, e.Terms.Deadline) {
			text += " early"
		}
		if cause := s.audit.reported[deed{e.Payee, e.payment.id}]; cause != "" {
			text += fmt.Sprintf(" (%s reports a loss: %s)", e.Payee, durations.ReplaceAllString(cause, "…"))
		}
		for _, next := range e.onward {
			hops(next, strings.Repeat(" ", len(indent)+2))
		}
	}
	for _, e := range o.slots {
		hops(e, "  ")
	}
	for _, e := range s.audit.shown {
		if e.order == o && e.payer != nil && e.in == nil {
			hops(e, "  (unbacked) ")
		}
	}
	return text
}

// end makes the checks that close every run.
func (s *story) end() {
	if s == nil {
		return
	}
	defer func() {
		if err := asError(recover()); err != nil {
			s.t.Errorf("at the end of a network: %v", err)
		}
		s.close()
	}()
	s.step(line{verb: "heal"})
	for _, m := range s.machines {
		m.start()
	}
	s.audit.finish()
}
