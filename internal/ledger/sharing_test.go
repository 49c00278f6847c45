package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// In these tests the wallet's account 1 sends dust, and account 2 is honest.

const dust = 2000

// park has account 1 pay dust that all expires at once.
func (c *cluster) park(payee string, expiry protocol.Instant) {
	wallet := c.member("wallet")
	for i := range dust {
		wallet.do(escrow(protocol.Universal, slot("1", i), payee, expiry), nil)
	}
	c.await("the dust", expiry.Sub(c.now), func() bool { return wallet.client.Pending() == 0 })
}

// follow returns the changes that a member is shown, in order.
func (m *member) follow() *[]protocol.Escrow {
	shown, complete := new([]protocol.Escrow), false
	m.watch(protocol.Watch{After: protocol.Present, Held: true}, func(m *protocol.Changes) {
		*shown, complete = append(*shown, m.Escrows...), m.Complete()
	})
	m.await("the stream", time.Minute, func() bool { return complete })
	return shown
}

func place(shown []protocol.Escrow, p *protocol.Prepare, state protocol.State) int {
	return slices.IndexFunc(shown, func(e protocol.Escrow) bool { return e.ID == p.On("L") && e.State == state })
}

func TestNewsDoesNotWaitBehindAnothersDust(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, failover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", failover), func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			wallet, carol, expiry := c.member("wallet"), c.member("carol"), c.now.Add(5*time.Second)
			forwarded := escrow(protocol.Universal, slot("carol", 0), "3", expiry.Add(time.Minute))
			honest := escrow(protocol.Universal, slot("2", 0), "carol", forwarded.Expiry)
			carol.ok(forwarded)
			c.park("carol", expiry)
			shown := carol.follow()

			carol.host.deaf, *shown = true, nil
			c.pass(expiry.Sub(c.now) + 3*time.Second)
			wallet.ok(honest)
			wallet.ok(claim(forwarded))
			carol.host.deaf = false
			if failover {
				c.await("some news", time.Minute, func() bool { return len(*shown) > dust/10 })
				c.kill(c.leader())
			}
			c.pass(10 * time.Second)

			inLink := (callers.WindowChunks+1)*c.options.ChunkBytes/640 + 1
			if i := place(*shown, forwarded, protocol.Executed); i < 0 || i > inLink {
				t.Errorf("the execution came after %d changes", i)
			}
			if i := place(*shown, honest, protocol.Prepared); i < 0 || i > 2*inLink {
				t.Errorf("another account's escrow came after %d changes", i)
			}
			if len(*shown) != dust+2 {
				t.Errorf("%d changes were shown, of %d", len(*shown), dust+2)
			}
		})
	}
}

// The dust and the payment that is claimed come from one origin, so no fair order could tell them apart.
func TestAnExecutionDoesNotWaitBehindDustThatWasForwarded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	carol, expiry := c.member("carol"), c.now.Add(5*time.Second)
	shown := carol.follow()
	for i := range dust {
		carol.do(escrow(protocol.Universal, slot("carol", i), "3", expiry), nil)
	}
	p := escrow(protocol.Universal, slot("carol", dust), "3", expiry.Add(time.Minute))
	p.Route.Letters = p.Route.Letters[1:] // A last hop keeps its route.
	carol.ok(p)
	carol.host.deaf, *shown = true, nil
	c.pass(expiry.Sub(c.now) + 3*time.Second)
	c.member("wallet").ok(claim(p))
	carol.host.deaf = false
	c.pass(10 * time.Second)
	if i := place(*shown, p, protocol.Executed); i < 0 || i > dust/10 {
		t.Errorf("it came after %d changes", i)
	}
}

func TestAClaimIsAnsweredWhileItsCallerCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, carol := c.member("wallet"), c.member("carol")
	c.park("carol", c.now.Add(time.Hour))
	p := escrow(protocol.Universal, slot("2", 0), "carol", c.now.Add(time.Hour))
	wallet.ok(p)
	seen := carol.watch(protocol.Watch{After: protocol.Present, Held: true}, nil)
	if carol.ok(claim(p)); len(seen) > dust/2 || seen[p.On("L")].State != protocol.Executed {
		t.Errorf("the answer came after %d changes, and its own shows %v", len(seen), seen[p.On("L")].State)
	}
}

func TestAMassExpiryTakesItsTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, expiry := c.member("wallet"), c.now.Add(5*time.Second)
	c.park("carol", expiry)
	refunded := escrow(protocol.Universal, slot("2", "refunded"), "carol", expiry.Add(ms))
	claimed := escrow(protocol.Universal, slot("2", "claimed"), "carol", expiry.Add(time.Minute))
	wallet.ok(refunded)
	wallet.ok(claimed)
	last, before := escrow(protocol.Universal, slot("1", dust-1), "carol", expiry), c.leader().replica.book.Cursor()
	c.pass(expiry.Sub(c.now) + 5*ms)
	c.member("carol").ok(claim(claimed))
	c.member("carol").want(protocol.AlreadyRefunded, claim(last)) // Though its turn has not come.
	c.pass(10 * time.Second)
	for p, state := range map[*protocol.Prepare]protocol.State{refunded: protocol.Refunded, claimed: protocol.Executed} {
		if ahead := c.wantState(p, state).Cursor - before; ahead > dust/10 {
			t.Errorf("an escrow was %v only after %d of the dust", state, ahead)
		}
	}
	c.wantBalance("1", opening, 0)
}

func TestALeaderRefundsWhatItHadQueuedInAnEarlierTerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	expiry, r := c.now.Add(5*time.Second), c.leader().replica
	c.park("carol", expiry)
	c.pass(expiry.Sub(c.now) + 5*ms)
	r.leader = newLeader(r)
	c.pass(10 * time.Second)
	c.wantBalance("1", opening, 0)
}

func TestDustThatItsPayeeCannotKeepUpWithIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.options, c.trace = Options{}, nil
	wallet, carol := c.up().member("wallet"), c.member("carol")
	carol.follow()
	carol.host.deaf = true
	refusal := protocol.OK
	for i := 0; refusal == protocol.OK && i < dust; i++ {
		p := escrow(protocol.Universal, slot("1", i), "carol", c.now.Add(time.Hour))
		p.Route.Letters = slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops)
		refusal = wallet.ask(p).Refusal
	}
	if refusal != protocol.OverLimit {
		t.Errorf("the last of the dust was answered %q", refusal)
	}
	wallet.ok(escrow(protocol.Universal, slot("2", 0), "carol", c.now.Add(time.Hour)))
}

func TestOneAccountsCommandsDoNotDelayAnothers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet := c.member("wallet")
	for i := range dust {
		wallet.do(&protocol.Void{Slot: slot("1", i)}, nil)
	}
	if e := wallet.ok(&protocol.Void{Slot: slot("2", 0)}).(*protocol.Escrow); e.Cursor > dust/10 {
		t.Errorf("it came after %d of the dust", e.Cursor)
	}
}

func TestOneVerdictSettlesOnlyAFewEscrows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	wallet, p := c.member("wallet"), escrow(protocol.Atomic, slot("1", 0), "carol", c.now.Add(time.Minute))
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	in := func(s protocol.Slot) *protocol.Prepare {
		return with(new(*p), func(p *protocol.Prepare) { p.Slot = s })
	}
	for i := range protocol.MaxHops {
		wallet.ok(in(slot("1", i)))
	}
	wallet.want(protocol.OverLimit, in(slot("2", 0)))
	c.member("carol").ok(in(slot("carol", 0)))
}

func TestExecutionsAreReadPastAnyAmountOfDust(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	wallet, carol := c.member("wallet"), c.member("carol")
	var want []protocol.EscrowID
	execute := func(n int) {
		for range n {
			p := escrow(protocol.Universal, slot("carol", len(want)), "3", c.now.Add(time.Minute))
			carol.ok(p)
			wallet.ok(claim(p))
			want = append(want, p.On("L"))
		}
	}
	execute(5)
	since := c.now
	execute(30)
	c.park("carol", c.now.Add(5*time.Second))
	c.pass(10 * time.Second) // That is several checkpoints.
	execute(3)

	var got []protocol.EscrowID
	for page := (&protocol.Page{More: true, Next: protocol.Present}); page.More; {
		page = c.member("standby").ok(&protocol.Executions{Account: "carol", Before: page.Next, Since: since}).(*protocol.Page)
		for _, e := range page.Escrows {
			got = append(got, e.ID)
		}
	}
	if slices.Reverse(got); !slices.Equal(got, want[5:]) {
		t.Errorf("it read %d executions, which are not the last %d", len(got), len(want[5:]))
	}
	c.member("mallory").want(protocol.NotAuthorized, &protocol.Executions{Account: "carol", Before: protocol.Present})
}

func TestHeldDustDoesNotDelayItsPayeesStart(t *testing.T) {
	t.Parallel()
	for _, failover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", failover), func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			wallet, carol, expiry := c.member("wallet"), c.member("carol"), c.now.Add(time.Hour)
			c.park("carol", expiry)
			own, honest := escrow(protocol.Universal, slot("carol", 0), "3", expiry), escrow(protocol.Universal, slot("2", 0), "carol", expiry)
			carol.ok(own)
			wallet.ok(honest)
			var last *protocol.Changes
			seen := carol.watch(protocol.Watch{After: protocol.Present, Held: true}, func(m *protocol.Changes) { last = new(*m) })
			c.await("the stream", time.Minute, carol.client.Live)
			if _, ok := seen[own.On("L")]; !ok || len(seen) > dust/4 || last.Older < c.wantState(honest, protocol.Prepared).Cursor {
				t.Fatalf("it was live after %d escrows, with those up to %d to come; its own was among them: %v", len(seen), last.Older, ok)
			}
			if carol.ok(escrow(protocol.Universal, slot("carol", 1), "3", expiry)); len(seen) > dust/2 {
				t.Errorf("a new escrow was answered after %d", len(seen))
			}
			if failover {
				c.kill(c.leader())
			}
			// What it does as a payee is answered only once it knows all that pays it.
			if carol.ok(&protocol.HandBack{Escrow: honest.On("L")}); len(seen) != dust+3 || !last.Complete() {
				t.Errorf("it has seen %d escrows of %d", len(seen), dust+3)
			}
		})
	}
}
