package notary_test

import (
	"fmt"
	"io"
	"log"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestMain(m *testing.M) {
	if os.Getenv("NOTARY_LOG") == "" {
		log.SetOutput(io.Discard)
	}
	os.Exit(m.Run())
}

// TestStories plays the scripts in testdata. Each line is one of:
//
//	payment P WAIT            a payment whose deadline is this far off
//	accept|decline|forge P N… the receiver's answer, or a forged one, reaches these members
//	ask P N…                  the ledger asks them
//	lie P N… yes|no|forged    they put this observation into the log
//	kill N… | copy N…         they lose power, or their disks are copied
//	start N… synced|empty|old they start with this disk
//	stick N… | unstick N…     their syncs hang, or finish
//	skew N… BY                their clocks step
//	drop KIND N… | heal       such messages from them are lost, or none are; KIND>TO if only to one node
//	spoil pages|checkpoints N…  those that they send are false, until a heal
//	stall | resume            the log stops, or goes on
//	censor N… | reveal        proposers hold back their entries until a heal, or include those held
//	blocks COUNT | run WAIT   time passes
//
// The output is each verdict that the ledger gets, the first time that a script hears it.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		var s *story
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "committee" {
				var members int
				d.ScanArgs(t, "members", &members)
				s = newStory(t, members)
			}
			s.began, s.told = s.now, nil
			clear(s.reported)
			for line := range strings.Lines(d.Input) {
				if words := strings.Fields(line); !strings.HasPrefix(line, "#") {
					s.do(words[0], words[1:])
				}
			}
			if len(s.told) == 0 {
				return "no verdict"
			}
			return strings.Join(s.told, "\n")
		})
	})
}

type story struct {
	*model
	named    map[string]protocol.Terms
	labels   map[protocol.PaymentID]string
	verdicts map[protocol.PaymentID]bool
	copies   map[int]*memstore.Store
	dropped  map[string]bool

	began    protocol.Instant
	reported map[protocol.PaymentID]bool
	told     []string
}

func newStory(t testing.TB, members int) *story {
	s := &story{
		model: newModel(t, members), named: map[string]protocol.Terms{}, labels: map[protocol.PaymentID]string{},
		verdicts: map[protocol.PaymentID]bool{}, copies: map[int]*memstore.Store{}, dropped: map[string]bool{},
		reported: map[protocol.PaymentID]bool{},
	}
	s.heard, s.tamper = s.hear, s.meddle
	return s
}

func (s *story) meddle(from, to string, m wire.Value) wire.Value {
	if kind := reflect.TypeOf(m).Elem().Name(); s.dropped[kind+from] || s.dropped[kind+">"+to+from] {
		return nil
	}
	piece, ok := m.(*statesync.Piece)
	if ok && len(piece.Data) > 0 && s.dropped[map[bool]string{true: "pages", false: "checkpoints"}[piece.Page != 0]+from] {
		row := slices.Clone(piece.Data[0])
		row[20]++ // In a digest.
		row[len(row)-2]++
		return &statesync.Piece{Fetch: piece.Fetch, Data: append([][]byte{row}, piece.Data[1:]...)}
	}
	return m
}

func (s *story) hear(from string, message wire.Value) {
	m, ok := message.(*protocol.Verdicts)
	if !ok {
		return
	}
	if !s.proves(m) {
		s.t.Fatalf("%s sent a bad certificate", from)
	}
	for _, p := range m.Leaves {
		id := p.Payment
		if before, known := s.verdicts[id]; known && before != p.Execute {
			s.t.Fatalf("%s has two verdicts", s.labels[id])
		}
		if s.verdicts[id] = p.Execute; !s.reported[id] {
			verdict := map[bool]string{true: "execute", false: "abort"}[p.Execute]
			path := map[bool]string{true: "by votes", false: "by the log"}[m.Seal.Fast]
			s.reported[id] = true
			s.told = append(s.told, fmt.Sprintf("%s: %s %s, from %s after %v", s.labels[id], verdict, path, from, s.now.Sub(s.began)))
		}
	}
}

func (s *story) do(verb string, args []string) {
	last := ""
	if len(args) > 0 {
		last = args[len(args)-1]
	}
	wait, _ := time.ParseDuration(last)
	switch verb {
	case "payment":
		terms := s.terms(s.now.Add(wait))
		s.named[args[0]], s.labels[terms.ID()] = terms, args[0]
	case "run":
		s.run(wait)
	case "blocks":
		var count int
		fmt.Sscan(last, &count)
		for range count {
			s.pool = append(s.pool, []byte("junk"))
			s.run(modelBlock)
		}
	case "stall", "resume":
		s.stalled = verb == "stall"
	case "reveal":
		s.pool, s.hidden = append(s.hidden, s.pool...), nil
	case "heal":
		clear(s.dropped)
		clear(s.censored[:])
	default:
		for i, name := range s.names {
			if slices.Contains(args, name) || slices.Contains(args, "all") {
				s.doTo(i, verb, args[0], last, wait)
			}
		}
	}
}

func (s *story) doTo(i int, verb, first, last string, wait time.Duration) {
	name, it, terms := s.names[i], s.members[i], s.named[first]
	switch verb {
	case "accept", "decline", "forge":
		m := s.submit(terms, verb == "accept")
		m.Lines[0].Accept = verb != "decline"
		s.tell(m, name)
	case "ask":
		s.send("ledger", name, ask(terms))
	case "lie":
		o := tally.Observe(&terms, tally.Lapsed, nil)
		if last != "no" {
			o = tally.Observe(&terms, tally.Accepted, proofOf(s.submit(terms, last == "yes")))
		}
		s.pool = append(s.pool, s.forge(i, tally.Entry{Seen: uint64(len(s.pool)), Observations: []tally.Observation{o}}))
	case "kill":
		s.kill(i)
	case "copy":
		s.copies[i] = it.disk.Synced()
	case "start":
		s.start(i, map[string]*memstore.Store{"synced": it.disk.Synced(), "empty": memstore.New(), "old": s.copies[i]}[last])
	case "censor":
		s.censored[i] = true
	case "stick", "unstick":
		it.stuck = verb == "stick"
	case "skew":
		it.skew, it.wake = wait, 0
	case "drop", "spoil":
		s.dropped[first+name] = true
	default:
		s.t.Fatalf("no such verb: %s", verb)
	}
}
