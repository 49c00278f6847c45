package connector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// The connector has paid out a million times on B in the last 36 hours. It, or its standby, starts just as one more escrow executes there.
// A and B are honest, and answer in no time. Only checking a signature takes any: 10 µs, which is less than a fast machine needs in a batch.
// X, with which it has one pair, says nothing false. It only publishes bounds of a day.
func TestAThirdLedgersBoundsDelayNoClaimAfterAStart(t *testing.T) {
	bugs.Open(t, 23, bugs.Always)
	for _, standby := range []bool{false, true} {
		for _, commit := range []time.Duration{250 * time.Millisecond, 24 * time.Hour} { // The first is the control.
			t.Run(fmt.Sprintf("standby=%v/X commits in %v", standby, commit), func(t *testing.T) { claimAmidHistory(t, standby, commit, "A", "X") })
		}
	}
	// Here B's history must be read far back, for X's sake. That must still not delay a claim on A.
	t.Run("the pair is from X to B", func(t *testing.T) { claimAmidHistory(t, false, 24*time.Hour, "X", "B") })
}

func claimAmidHistory(t *testing.T, standby bool, commitOfX time.Duration, from, to string) {
	const history, apart, check = 1_000_000, 130 * time.Millisecond, 10 * time.Microsecond
	d := newDesk(t, vfs.NewMem())
	d.config.Network.Ledgers = nil
	for _, id := range []string{"A", "B", "X"} {
		d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: id, MessageMS: 100, CommitMS: 250, FailoverMS: 1500, SkewMS: 50})
	}
	d.config.Network.Ledgers[2].CommitMS = int(commitOfX.Milliseconds())
	d.join("X/0", config.Replica, protocol.KeyFromSeed([32]byte{1}))
	d.config.Connector.Downtime.Duration = time.Second
	d.config.Connector.Pairs = append(d.config.Connector.Pairs, config.Pair{From: from, To: to, Rate: [2]uint64{1, 1}})

	// The incoming escrow has the whole gap. Its origin has since taken the letter's key out of its entry.
	now, gap := d.clock, 4800*time.Millisecond
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: now.Add(500 * time.Millisecond), Receiver: receiver.Public().Key()}
	in := onA(terms.ID(), protocol.Prepare{Payee: "C", Amount: 30_301, Terms: terms, Expiry: terms.Deadline.Add(gap)})
	in.Route, in.PreparedAt = protocol.Route{Origin: wallet, Letters: [][]byte{[]byte("sealed under the old key")}}, now.Add(-time.Minute)
	out := protocol.Escrow{ID: in.ID.Onward("C").On("B"), Prepare: protocol.Prepare{Slot: in.ID.Onward("C"), Payee: "1", Amount: 30_000, Terms: terms, Expiry: terms.Deadline}}
	past := func(cursor uint64) protocol.Escrow {
		at := d.clock.Add(-time.Duration(history+1-cursor) * apart)
		e := executed(int(cursor), at.Add(time.Second))
		e.Cursor, e.SettledAt = cursor, at
		return e
	}

	var core node.Core
	var err error
	if core, err = New(d.config, now); standby {
		core, err = NewStandby(d.config, now)
	}
	if err != nil {
		t.Fatal(err)
	}
	type input struct {
		from    string
		message any
	}
	var inbox []input
	streams, held := map[string]uint64{}, map[string][]protocol.Escrow{"A": {in}, "B": {out}}
	for now < in.Expiry {
		if out.State == protocol.Prepared && now >= out.Expiry.Add(-50*time.Millisecond) {
			out.State, out.Acceptance, out.Cursor, out.SettledAt = protocol.Executed, accepted(terms), history+1, now
			inbox = append(inbox, input{"B/0", &protocol.Changes{Stream: streams["B"], Live: true, Cursor: out.Cursor, Escrows: []protocol.Escrow{out}}})
		}
		checked := protocol.SignaturesChecked()
		for _, m := range inbox {
			core.Step(now, m.from, m.message)
		}
		sent := slices.Clone(core.Ready(now).Send)
		now, inbox = now.Add(100*time.Microsecond+check*time.Duration(protocol.SignaturesChecked()-checked)), nil
		for _, e := range sent {
			ledger, _, _ := strings.Cut(e.To, "/")
			switch m := e.Message.(type) {
			case *protocol.Hello:
				inbox = append(inbox, input{e.To, &protocol.Leading{Term: 1}})
			case *protocol.Watch:
				streams[ledger] = m.Stream
				inbox = append(inbox, input{e.To, &protocol.Changes{Stream: m.Stream, Live: true, Cursor: history, Balance: money, Escrows: held[ledger]}})
			case *protocol.Request:
				reply := &protocol.Reply{Tag: m.Tag}
				switch body := m.Body.(type) {
				case *protocol.Claim:
					if ledger == "A" && body.Escrow == in.ID {
						t.Logf("it claimed %v after the execution", now.Sub(out.SettledAt))
						return
					}
				case *protocol.Find:
					if ledger == "B" && body.Key == out.Key {
						reply.Body = new(out)
					}
				case *protocol.Executions: // As the ledger pages them: the latest first.
					page := new(protocol.Page)
					for cursor := min(body.Before-1, history); ledger == "B" && cursor > body.After && past(cursor).SettledAt >= body.Since; cursor-- {
						if page.More = len(page.Escrows) == 2048; page.More {
							break
						}
						page.Escrows, page.Next = append(page.Escrows, past(cursor)), cursor
					}
					reply.Body = page
				}
				inbox = append(inbox, input{e.To, reply})
			}
		}
	}
	t.Errorf("PROMISE 2 BROKEN: it heard at once that it had paid %d on B, and had not claimed when its %d on A expired, %v later", out.Amount, in.Amount, in.Expiry.Sub(out.SettledAt))
}
