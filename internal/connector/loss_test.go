package connector

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/connector/earnings"
	"example.com/relay/protocol"
)

// past is what A and B hold of a connector's settled escrows.
type past struct {
	*desk
	onA []protocol.Escrow // In order of cursor.
	onB map[protocol.Hash]*protocol.Escrow

	disk     vfs.FS // If set, it outlasts a restart.
	cutOff   bool   // From B.
	archived string // A replica whose archive is out of reach.
}

func newPast(t *testing.T) *past {
	logger := slog.Default()
	slog.SetDefault(slog.New(slog.DiscardHandler))
	t.Cleanup(func() { slog.SetDefault(logger) })
	p := &past{desk: newDesk(t, vfs.NewMem()), onB: map[protocol.Hash]*protocol.Escrow{}}
	p.requests, p.askedOf = nil, map[*protocol.Request]string{}
	return p
}

// add has some payments paid out on B, and lets their incoming escrows end in a state: at once if they execute, and otherwise at their expiry.
func (p *past) add(n int, end protocol.State) {
	last := p.clock
	for range n {
		in, out := p.heldAndPaid(fmt.Sprint(len(p.onA)))
		in.State, in.SettledAt, in.Cursor = end, in.Expiry, uint64(len(p.onA)+1)
		if end == protocol.Executed {
			in.SettledAt = p.clock
		}
		p.onA, p.onB[out.Key], last = append(p.onA, in), &out, in.SettledAt
	}
	p.clock = last.Add(time.Second)
}

// restart starts a connector, and returns how many of A's escrows it reads.
func (p *past) restart() (read int) {
	p.requests = nil
	var err error
	if p.Connector, err = New(p.config, p.clock); err != nil {
		p.t.Fatal(err)
	}
	if p.disk != nil {
		p.Recall(p.disk)
	}
	for _, ledger := range []string{"A", "B"} {
		p.step(ledger+"/0", &protocol.Leading{Term: 1})
		p.show(ledger)
	}
	return p.answerReads()
}

// catchUp has A's stream come to its present, and lets the connector save its marks.
func (p *past) catchUp() {
	p.clock = p.clock.Add(archiveEvery)
	p.step("A/0", &protocol.Changes{Stream: p.streams["A/0"], Live: true, Balance: p.balance, Cursor: uint64(len(p.onA))})
}

// answerReads answers every History and Find.
func (p *past) answerReads() (read int) {
	for len(p.requests) > 0 {
		r, to := p.requests[0], p.askedOf[p.requests[0]]
		p.requests = p.requests[1:]
		reply := &protocol.Reply{Tag: r.Tag}
		switch m := r.Body.(type) {
		case *protocol.History:
			if to == "A/0" {
				end := int(min(m.From-1, uint64(len(p.onA))))
				begin := max(end-m.Limit, 0)
				page := &protocol.Page{Escrows: slices.Clone(p.onA[begin:end]), More: begin > 0, Next: uint64(begin + 1)}
				slices.Reverse(page.Escrows)
				reply.Body, read = page, read+end-begin
			}
		case *protocol.Find:
			if p.cutOff {
				continue
			}
			if out := p.onB[m.Key]; out != nil && to == "B/0" {
				reply.Body = out
			}
		default:
			continue
		}
		if to == p.archived {
			reply.Body, reply.Refusal = nil, protocol.Archived
		} else if reply.Body == nil {
			reply.Refusal = protocol.NotFound
		}
		p.step(to, reply)
	}
	return read
}

func (p *past) wantLosses(want int) {
	p.t.Helper()
	if got := p.Status().Losses; got != uint64(want) {
		p.t.Errorf("it reports %d losses, and has had %d", got, want)
	}
}

func TestEveryLossOfADowntimeIsReported(t *testing.T) {
	p := newPast(t)
	for range 4 {
		p.add(lossHistory/2, protocol.Executed)
	}
	p.add(1200, protocol.Refunded)
	if read := p.restart(); read == len(p.onA) {
		t.Error("it reads the whole history")
	}
	p.wantLosses(1200)
}

// The run that could have reported the loss was stopped before B answered it, and had forwarded much else meanwhile.
func TestALossThatAnEarlierRunLeftUnreportedIsReported(t *testing.T) {
	p := newPast(t)
	p.disk, p.cutOff = vfs.NewMem(), true
	p.add(1, protocol.Refunded)
	p.restart()
	for range 4 {
		p.add(lossHistory/2, protocol.Executed)
	}
	p.catchUp()
	p.wantLosses(0)
	p.cutOff = false
	p.restart()
	p.wantLosses(1)

	p.catchUp()
	if read := p.restart(); read == len(p.onA) {
		t.Error("it reads the whole history again")
	}
	p.wantLosses(0)
}

func TestARestartDoesNotReportALossAgain(t *testing.T) {
	p := newPast(t)
	p.disk = vfs.NewMem()
	for range 2 {
		p.add(3, protocol.Refunded)
		p.restart()
		p.wantLosses(3)
		p.catchUp()
	}
}

// The escrow was held when the connector started, and expired before its turn in the stream came.
func TestALossThatFollowsAStartIsReportedOnce(t *testing.T) {
	p := newPast(t)
	p.add(1, protocol.Refunded)
	in := p.onA[0]
	p.onA, p.clock = nil, in.Expiry.Add(-time.Second)
	p.restart()
	for range 2 {
		p.show("A", in)
		p.answerReads()
		p.wantLosses(1)
	}
}

func TestAnExpiredEscrowWhoseSlotIsAnotherPaymentsIsNoLoss(t *testing.T) {
	p := newPast(t)
	p.add(1, protocol.Refunded)
	p.onA[0].Terms.Deadline++
	p.restart()
	p.wantLosses(0)
}

func TestAPaymentIsEarnedOnlyOnceItIsClaimed(t *testing.T) {
	for answer, want := range map[protocol.Refusal]Earnings{
		protocol.OK:              {Received: earnings.TotalOf(1011), Margin: earnings.TotalOf(11)},
		protocol.AlreadyRefunded: {Margin: earnings.TotalOf(-1000)},
	} {
		p := newPast(t)
		p.accept(p.fund(p.propose(1, 1011, 1000, protocol.OK)))
		if e := p.Status().Earnings[0]; e.Received != earnings.TotalOf(0) || e.Margin != earnings.TotalOf(0) {
			t.Errorf("before A has answered: %+v", e)
		}
		p.answerClaim(answer)
		want.From, want.To, want.Executed, want.Paid = "A", "B", 1, earnings.TotalOf(1000)
		if e := p.Status().Earnings[0]; e != want {
			t.Errorf("the claim's answer is %q, and the books have %+v", answer, e)
		}
	}
}

func TestAClaimThatIsDroppedIsReportedAsALoss(t *testing.T) {
	p := newPast(t)
	p.clock = p.clock.Add(time.Second)
	first, second := p.propose(1, 102, 100, protocol.OK), p.propose(1, 102, 100, protocol.OK)
	forged, out := p.fund(first), p.fund(second)
	p.accept(forged)
	p.answerClaim(protocol.BadSignature)
	p.accept(out)
	out.State, p.onB[out.Key] = protocol.Executed, &out
	in := onA(second.Terms.ID(), protocol.Prepare{Payee: "C", Amount: 102, Terms: second.Terms, Expiry: second.In.Expiry})
	in.State, in.PreparedAt, in.SettledAt = protocol.Refunded, p.clock, in.Expiry
	p.show("A", in)
	p.answerReads()
	p.wantLosses(2)
}

// It starts with an empty disk, and with a file that has no pair on the ledger where it paid out.
func TestALossOnALedgerThatItHasForgottenIsReported(t *testing.T) {
	p := newPast(t)
	p.add(3, protocol.Refunded)
	unlisted, _, _ := forwardedUnlisted(t, "A", "D")
	p.config, p.disk = unlisted.config, vfs.NewMem()
	p.restart()
	p.hearFromB()
	p.wantLosses(3)
}

// hearFromB has B answer the greeting of a connector that had not chosen it.
func (p *past) hearFromB() {
	p.step("B/0", &protocol.Leading{Term: 1})
	p.show("B")
	p.answerReads()
}

// The same, but that ledger says nothing until the connector has saved its marks and restarted.
func TestALossOnAForgottenLedgerThatWasSilentIsReported(t *testing.T) {
	p := newPast(t)
	p.add(3, protocol.Refunded)
	unlisted, _, _ := forwardedUnlisted(t, "A", "D")
	p.config, p.disk = unlisted.config, vfs.NewMem()
	p.restart()
	p.step("D/0", &protocol.Leading{Term: 1})
	p.show("D")
	p.answerReads()
	p.catchUp()
	p.restart()
	p.hearFromB()
	p.wantLosses(3)
	p.catchUp()
	p.restart()
	p.hearFromB()
	p.wantLosses(0)
}
