package ledger

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/space"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Free space on a disk of 8 GiB, whose floor is 1 GiB.
const (
	ample   = 4 << 30
	short   = 5 << 28
	atFloor = 1 << 29
)

// disks gives each replica its readings, and returns their free space for the test to change.
func (c *cluster) disks() map[*host]uint64 {
	free := map[*host]uint64{}
	for _, h := range c.replicas {
		free[h] = ample
	}
	var read func()
	read = func() {
		c.after(space.ReadEvery, read)
		for _, h := range c.replicas {
			c.round(h, "", space.Reading{Free: free[h], Total: 8 << 30})
		}
	}
	read()
	return free
}

func (c *cluster) allBut(one *host) []*host {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(h *host) bool { return h == one })
}

func transfer(key any) *protocol.Transfer {
	return &protocol.Transfer{Slot: slot("1", key), Payee: "2", Amount: 1}
}

func voidAfter(p *protocol.Prepare) *protocol.Void {
	next := p.Slot
	next.Attempt++
	return &protocol.Void{Slot: next}
}

func TestALedgerShortOfSpaceRefusesNewWorkAndSettlesWhatItHolds(t *testing.T) {
	for name, pick := range map[string]func(*cluster) *host{"leader and a follower": (*cluster).follower, "followers": (*cluster).leader} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			free, full := c.disks(), c.allBut(pick(c))
			wallet, carol, operator := c.member("wallet"), c.member("carol"), c.member("operator")
			hour := c.now.Add(time.Hour)
			wallet.ok(ours.charter(hour))
			claimed, handed := escrow(protocol.Universal, slot("1", "a"), "carol", hour), escrow(protocol.Universal, slot("1", "b"), "carol", hour)
			expiring := escrow(protocol.Universal, slot("1", "c"), "carol", c.now.Add(5*time.Second))
			executed, aborted := escrow(protocol.Atomic, slot("1", "d"), "carol", hour), escrow(protocol.Atomic, slot("1", "e"), "carol", hour)
			for _, p := range []*protocol.Prepare{claimed, handed, expiring, executed, aborted} {
				wallet.ok(p)
			}
			wallet.ok(transfer("old"))
			oldVoid, opened := &protocol.Void{Slot: slot("1", "void")}, &protocol.Open{Account: "ada", Owner: pub("wallet")}
			wallet.ok(oldVoid)
			operator.ok(opened)

			free[full[0]], free[full[1]] = atFloor, atFloor
			c.pass(time.Second)
			before := c.leader().replica.book.Cursor()
			fresh := escrow(protocol.Atomic, slot("1", "new"), "2", hour)
			wallet.want(protocol.DiskFull, transfer("new"))
			wallet.want(protocol.DiskFull, fresh)
			wallet.want(protocol.DiskFull, &protocol.Void{Slot: slot("1", "a choice, a mark or a refusal")})
			wallet.want(protocol.DiskFull, &protocol.Void{Slot: protocol.Slot{Payer: "1", Key: oldVoid.Key, Attempt: 1}})
			bar := &protocol.Bar{Terms: fresh.Terms}
			bar.Terms.Receiver = pub("wallet").Key()
			wallet.want(protocol.DiskFull, bar)
			carol.want(protocol.DiskFull, overlapping.charter(hour))
			operator.want(protocol.DiskFull, &protocol.Open{Account: "eve", Owner: pub("wallet")})
			carol.want(protocol.NotAuthorized, transfer("old"))

			// A repeat is told what was done.
			operator.ok(opened)
			if wallet.ok(transfer("old")) == nil || wallet.ok(oldVoid) == nil || wallet.ok(claimed) == nil {
				t.Error("a repeat is not shown its slot")
			}
			if after := c.leader().replica.book.Cursor(); after != before {
				t.Errorf("%d changes were made at the floor", after-before)
			}
			if !full[0].replica.Status().DiskFull {
				t.Error("its status does not say so")
			}

			carol.ok(claim(claimed))
			carol.ok(&protocol.HandBack{Escrow: handed.On("L")})
			carol.ok(ours.decide(true, executed.Terms))
			carol.ok(ours.decide(false, aborted.Terms))
			c.pass(6 * time.Second)
			for _, h := range c.replicas {
				if s := h.replica.Status(); s.Escrows != 0 || s.Cursor != before+5 {
					t.Errorf("%s holds %d escrows, after %d changes", h.name, s.Escrows, s.Cursor-before)
				}
			}

			// The margin is for bars.
			wallet.ok(voidAfter(aborted))
			free[full[0]], free[full[1]] = short, short
			c.pass(time.Second)
			wallet.ok(bar)
			wallet.want(protocol.DiskFull, &protocol.Void{Slot: protocol.Slot{Payer: "1", Key: aborted.Key, Attempt: 2}})
			wallet.want(protocol.DiskFull, transfer("new"))

			free[full[0]] = ample
			c.pass(6 * time.Second)
			wallet.ok(transfer("new"))
		})
	}
}

// Without its consents an offer is never shown, without its record it may not outlast a restart, and without its void an order does not end.
func TestALedgerAtItsFloorTakesWhatAHeldPaymentNeeds(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	free, wallet, carol, hour := c.disks(), c.member("wallet"), c.member("carol"), c.now.Add(time.Hour)
	wallet.ok(ours.charter(hour))
	payment := func(key string) *protocol.Prepare {
		p := escrow(protocol.Atomic, slot("1", key), "2", hour)
		p.Terms.Receiver, p.Terms.Consents = pub("wallet").Key(), protocol.Hash{1}
		return p
	}
	record := func(account string, p *protocol.Prepare) *protocol.Void {
		return &protocol.Void{Slot: protocol.Slot{Payer: account, Key: protocol.Hash(p.Terms.ID())}}
	}
	held, other := payment("held"), payment("other")
	wallet.ok(held)
	free[c.leader()] = atFloor
	c.pass(time.Second)

	wallet.want(protocol.OK, receive(protocol.Offered{Escrow: held.On("L"), Consents: []protocol.Consent{{Link: protocol.Hash{7}}}}))
	wallet.want(protocol.OK, &protocol.Receive{Records: []protocol.Void{*record("2", held)}})
	wallet.want(protocol.OK, &protocol.Bar{Terms: held.Terms})
	wallet.want(protocol.DiskFull, record("2", other))
	wallet.want(protocol.DiskFull, &protocol.Bar{Terms: other.Terms})
	carol.want(protocol.DiskFull, record("carol", held))

	wallet.ok(ours.decide(false, held.Terms))
	wallet.want(protocol.OK, voidAfter(held))
}

// The disks shrink by what the ledger records.
func TestALedgerAtItsFloorStillFreezesAnAccount(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	free, wallet := c.disks(), c.member("wallet")
	free[c.leader()] = atFloor
	c.pass(time.Second)
	wallet.ok(&protocol.Administer{Slot: slot("float", "a"), Account: "float"})
	wallet.ok(&protocol.Administer{Slot: slot("float", "b"), Account: "1", Act: protocol.Freeze})
	wallet.want(protocol.DiskFull, &protocol.Administer{Slot: slot("float", "c"), Account: "1", Act: protocol.Freeze})
	wallet.want(protocol.DiskFull, &protocol.Administer{Slot: slot("float", "d"), Account: "ada"})
	free[c.leader()] = ample
	c.pass(time.Second)
	wallet.want(protocol.AccountFrozen, transfer("rent"))
}

func TestOneCustomersDustLeavesSpaceForTheOthers(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	free, wallet := c.disks(), c.member("wallet")
	for i := range 100 {
		if wallet.ask(transfer(i)).Refusal == protocol.OK {
			free[c.leader()] -= 32 << 20
		}
		c.pass(space.ReadEvery)
	}
	wallet.want(protocol.OK, &protocol.Transfer{Slot: slot("2", "its first"), Payee: "3", Amount: 1})
}

func TestCustomersAreNotRationedWhileAMajorityHasPlentyOrOnceSpaceIsAdded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	free := c.disks()
	leave := func(tenths uint64, hosts ...*host) {
		for _, h := range hosts {
			free[h] = tenths << 30 / 10
		}
		c.pass(6 * time.Second)
	}
	leave(29, c.leader())
	c.payOverTime(20)
	leave(17, c.leader())
	c.payOverTime(20)

	leave(29, c.replicas...)
	c.payOverTime(20)
	leave(17, c.replicas...)
	c.member("wallet").want(protocol.DiskFull, transfer("more"))
	leave(14, c.replicas...)
	c.member("wallet").want(protocol.DiskFull, transfer("more"))
	leave(17, c.replicas...)
	c.payOverTime(20)
}

// A command is in the log when the disk runs short, and its repeat comes before it has committed.
func TestARefusalForSpaceIsNotOvertakenByAnEarlierCopy(t *testing.T) {
	c := newCluster(t, 3, 0).up()
	free, wallet := c.disks(), c.member("wallet")
	wallet.ok(transfer("first"))
	c.ackDelay = 450 * ms
	wallet.do(transfer("twice"), nil)
	c.pass(50 * ms)
	free[c.leader()] = atFloor
	c.round(c.leader(), c.follower().name, &protocol.Shortage{Short: true, AtFloor: true})
	c.pass(space.ReadEvery)
	wallet.ok(transfer("twice"))
	wallet.want(protocol.DiskFull, transfer("other"))
}

// Its successor may have carried the command out.
func TestALeaderThatIsCutOffRefusesNothingForSpace(t *testing.T) {
	c := newCluster(t, 3, 0).up()
	free, wallet, old := c.disks(), c.member("wallet"), c.leader()
	wallet.ok(transfer("first"))
	c.round(old, c.follower().name, &protocol.Shortage{Short: true, AtFloor: true})
	free[old], old.cut = atFloor, true
	c.pass(space.ReadEvery)
	wallet.do(transfer("next"), func(r *protocol.Reply) {
		if r.Refusal != protocol.OK {
			t.Errorf("it is refused as %s", r.Refusal)
		}
	})
	c.await("the next leader's answer", 30*time.Second, func() bool { return wallet.client.Pending() == 0 })
}

func TestALedgerTakesNewWorkWhileAMajorityIsUpAndHasSpace(t *testing.T) {
	const down = 0
	for name, test := range map[string]struct {
		free []uint64 // The leader's comes first.
		want protocol.Refusal
	}{
		"a follower is short":              {free: []uint64{ample, atFloor, ample}},
		"the leader is short":              {free: []uint64{atFloor, ample, ample}},
		"one is down":                      {free: []uint64{ample, ample, down}},
		"one is down, a follower is short": {[]uint64{ample, short, down}, protocol.DiskFull},
		"one is down, the leader is short": {[]uint64{short, ample, down}, protocol.DiskFull},
		"two of five are short":            {free: []uint64{atFloor, short, ample, ample, ample}},
		"of five, one short and one down":  {free: []uint64{ample, short, down, ample, ample}},
		"of five, one short and two down":  {[]uint64{ample, short, down, down, ample}, protocol.DiskFull},
		"two of four are short":            {[]uint64{ample, ample, short, short}, protocol.DiskFull},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, len(test.free), 0).up()
			free, wallet := c.disks(), c.member("wallet")
			for i, h := range append([]*host{c.leader()}, c.allBut(c.leader())...) {
				if test.free[i] == down {
					c.kill(h)
				} else {
					free[h] = test.free[i]
				}
			}
			c.pass(2 * time.Second)
			wallet.want(test.want, transfer(1))
		})
	}
}

func TestOnlyReplicasCanSayThatALedgerIsShort(t *testing.T) {
	c := newCluster(t, 3, 0).up()
	free, wallet, full := c.disks(), c.member("wallet"), c.follower()
	free[full] = short
	c.pass(time.Second)
	c.kill(full)
	c.pass(6 * time.Second)
	c.member("mallory").tell(c.leader(), &protocol.Shortage{Short: true, AtFloor: true})
	c.member("n0").tell(c.leader(), &protocol.Shortage{Short: true, AtFloor: true})
	c.pass(100 * ms)
	wallet.ok(transfer(1))
}

func TestAProbeShowsThatAConnectorHadNoSpaceToVoidItsSlot(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	free, wallet, carol := c.disks(), c.member("wallet"), c.member("carol")
	p := escrow(protocol.Universal, slot("carol", "k"), "2", c.now.Add(time.Hour))
	check := func(crowded, unvoided bool) {
		t.Helper()
		if s := wallet.ask(&protocol.Probe{Escrow: p.On("L"), Payment: p.Terms.ID()}).Body.(*protocol.Sighting); s.Crowded != crowded || s.Unvoided != unvoided {
			t.Errorf("it shows %+v", s)
		}
	}
	free[c.leader()] = short
	c.pass(time.Second)
	wallet.want(protocol.NotAuthorized, &protocol.Void{Slot: p.Slot})
	check(false, true)
	free[c.leader()] = ample
	c.pass(time.Second)
	check(false, false)

	free[c.leader()] = short
	c.pass(time.Second)
	carol.want(protocol.DiskFull, p)
	carol.want(protocol.DiskFull, &protocol.Void{Slot: p.Slot})
	free[c.leader()] = ample
	c.pass(time.Second)
	check(true, true)
}

func TestHeldEscrowsRaiseTheFloor(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	free, wallet := c.disks(), c.member("wallet")
	free[c.leader()] = 3<<29 + 100<<10 // 100 KB more than the floor and the margin.
	c.pass(time.Second)
	wallet.prepareMany(50, "1", "carol", c.now.Add(time.Hour))
	c.pass(time.Second)
	wallet.want(protocol.DiskFull, transfer(1))
}

func TestNothingIsLockedUnderACommitteeThatIsShortOfSpace(t *testing.T) {
	isShort := &protocol.Shortage{Short: true}
	for name, test := range map[string]struct {
		says map[string]*protocol.Shortage
		down string
		want protocol.Refusal
	}{
		"one member says so":         {says: map[string]*protocol.Shortage{"n0": isShort}},
		"and so does an outsider":    {says: map[string]*protocol.Shortage{"n0": isShort, "n4": isShort}},
		"two members say so":         {says: map[string]*protocol.Shortage{"n0": isShort, "n1": isShort}, want: protocol.DiskFull},
		"one says so, one is down":   {says: map[string]*protocol.Shortage{"n0": isShort}, down: "n1", want: protocol.DiskFull},
		"another has closed it":      {says: map[string]*protocol.Shortage{"n0": isShort, "n1": {Closed: []protocol.CommitteeID{ours.ID()}}}, want: protocol.DiskFull},
		"another has closed another": {says: map[string]*protocol.Shortage{"n0": isShort, "n1": {Closed: []protocol.CommitteeID{overlapping.ID()}}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0).up()
			c.disks()
			wallet, hour := c.member("wallet"), c.now.Add(time.Hour)
			wallet.ok(ours.charter(hour))
			for range 7 {
				for _, notary := range []string{"n0", "n1", "n2", "n3", "n4"} {
					if notary != test.down {
						c.member(notary).tell(c.leader(), &protocol.Echo{Answer: true})
					}
					if m := test.says[notary]; m != nil {
						c.member(notary).tell(c.leader(), m)
					}
				}
				c.pass(time.Second)
			}
			wallet.want(test.want, escrow(protocol.Atomic, slot("1", "atomic"), "carol", hour))
			wallet.ok(escrow(protocol.Universal, slot("1", "universal"), "carol", hour))
		})
	}
}

// Account 2 has parked more dust than the committee's ration for this ledger, and it falls due before account 1's escrows.
// The notaries are scripted: they refund what they are asked about until the ration is used up. What n3 says is a lie.
func TestDustOnALedgerDoesNotUseUpItsRationAtTheFloor(t *testing.T) {
	slow.Medium(t)
	dustAtTheFloor(t, map[string]dustCase{
		"all at once":     {replicas: 1, lie: math.MaxInt},
		"a few at a time": {replicas: 1, apart: 5 * ms},
	})
}

func TestARationOutlastsAPauseOfTheNotariesAndAChangeOfLeader(t *testing.T) {
	slow.Medium(t)
	dustAtTheFloor(t, map[string]dustCase{
		"a pause":      {replicas: 1, fault: func(c *cluster) { c.pass(8 * time.Second) }},
		"a new leader": {replicas: 3, fault: func(c *cluster) { c.kill(c.leader()); c.pass(8 * time.Second) }},
	})
}

func TestALoneReplicaKeepsToItsRationAfterARestart(t *testing.T) {
	t.Parallel()
	dustAtTheFloor(t, map[string]dustCase{"a restart": {replicas: 1, fault: func(c *cluster) {
		h := c.leader()
		c.kill(h)
		c.pass(2 * time.Second)
		c.start(h)
		c.pass(3 * time.Second)
	}}})
}

type dustCase struct {
	replicas int
	apart    time.Duration // The dust's deadlines.
	lie      int
	fault    func(*cluster) // It comes just before the dust is due, and the notaries say nothing until it is over.
}

func dustAtTheFloor(t *testing.T, cases map[string]dustCase) {
	const ration, honest = 1024, 50
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, test.replicas, 0)
			c.options.CheckpointBytes = 1 << 30
			wallet, due := c.up().member("wallet"), c.now.Add(30*time.Second)
			notaries := []*member{c.member("n0"), c.member("n1"), c.member("n2"), c.member("n3")}
			c.disks()
			wallet.ok(ours.charter(c.now.Add(time.Hour)))
			park := func(account string, i int, deadline protocol.Instant) *protocol.Prepare {
				p := escrow(protocol.Atomic, slot(account, i), "3", deadline)
				p.Amount = 1
				wallet.ok(p)
				return p
			}
			var dust, wanted []*protocol.Prepare
			for i := range 2 * ration {
				dust = append(dust, park("2", i, due.Add(time.Duration(i)*test.apart)))
			}
			last := dust[len(dust)-1].Terms.Deadline.Add(time.Second)
			if test.fault != nil {
				last = last.Add(9 * time.Second)
			}
			for i := range honest {
				wanted = append(wanted, park("1", i, last))
			}

			decided, left := map[protocol.PaymentID]bool{}, ration
			answer := func() {
				asks := heard[*protocol.Ask](notaries[0])
				notaries[0].heard = nil
				for _, ask := range asks {
					var fresh []protocol.Terms
					for _, terms := range ask.Payments {
						if id := terms.ID(); left > 0 && terms.Deadline <= c.now && !decided[id] {
							decided[id], left, fresh = true, left-1, append(fresh, terms)
						}
					}
					if len(fresh) > 0 {
						wallet.ok(ours.decide(false, fresh...))
					}
				}
				for _, n := range notaries {
					n.tell(c.leader(), &protocol.Echo{Answer: true})
				}
				c.pass(space.ReadEvery)
			}
			tell := func() {
				ids := []protocol.CommitteeID{ours.ID()}
				for i, says := range []int{left, left, left, test.lie} {
					for _, h := range c.allBut(nil) {
						notaries[i].tell(h, &protocol.Shortage{Short: true, AtFloor: true, Closed: ids, Rationed: ids, Ration: says})
					}
				}
			}
			c.pass(due.Sub(c.now) - time.Second)
			if test.fault != nil {
				tell()
				c.pass(space.ReadEvery)
				test.fault(c)
			}
			for ; c.now < last.Add(2*time.Second); answer() {
				tell()
			}
			t.Logf("%d of the ration are left", left)
			for _, p := range wanted {
				c.wantState(p, protocol.Refunded)
			}

			left = math.MaxInt // The disks have space again, and the notaries say no more.
			for end := c.now.Add(7 * time.Second); c.now < end; {
				answer()
			}
			for _, p := range dust {
				c.wantState(p, protocol.Refunded)
			}
		})
	}
}

// fullDisk has next to no space, but takes what is written.
type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: atFloor, TotalBytes: 8 << 30}, nil
}

func TestARunningReplicaReadsItsFreeSpace(t *testing.T) {
	c, w := newCluster(t, 1, 0), node.Real()
	ctx, stop := context.WithCancel(t.Context())
	var status Status
	w.Disk = fullDisk{memdisk.New()}
	must(t, MarkFirstStart(w.Disk, "/data"))
	w.Attach = func(shell *node.Shell) {
		go func() {
			defer stop()
			_ = shell.Inspect(ctx, func(_ protocol.Instant, core node.Core) { status = core.(*Replica).Status() })
		}()
	}
	must(t, Run(ctx, &config.Node{File: config.File{Name: "L/0", Data: "/data", Ledger: &c.genesis}, Key: keyOf("L/0"), Network: c.directory}, w))
	if !status.DiskFull {
		t.Errorf("its status is %+v", status)
	}
}

// The connector does not try again, and so hands nothing back. Only this sighting keeps the sender's wallet from blaming it.
func TestANewLeaderShowsThatItCannotKnowWhatAConnectorWasRefused(t *testing.T) {
	c := newCluster(t, 3, 0).up()
	free, wallet, carol := c.disks(), c.member("wallet"), c.member("carol")
	have := func(space uint64) {
		for _, h := range c.replicas {
			free[h] = space
		}
		c.pass(time.Second)
	}
	p := escrow(protocol.Universal, slot("carol", "k"), "2", c.now.Add(time.Hour))
	have(short)
	paid := c.now // The connector's incoming escrow is no later than its Prepare.
	carol.want(protocol.DiskFull, p)
	carol.want(protocol.DiskFull, &protocol.Void{Slot: p.Slot})
	have(ample)
	c.kill(c.leader())
	c.pass(5 * time.Second)
	if s := wallet.ask(&protocol.Probe{Escrow: p.On("L"), Payment: p.Terms.ID()}).Body.(*protocol.Sighting); !s.Found && !s.Unvoided && s.Since <= paid {
		t.Errorf("it shows %+v", s)
	}
}

func TestALedgerAtItsFloorEndsAnOrderThatItsWalletHasConfirmed(t *testing.T) {
	c := newCluster(t, 1, 0).up()
	c.disks()[c.leader()] = atFloor
	c.pass(time.Second)
	wallet, note := c.member("wallet"), []byte("an order")
	wallet.ok(&protocol.Void{Slot: slot("1", "confirmed"), Note: note, Deadline: c.now})
	wallet.want(protocol.DiskFull, &protocol.Void{Slot: slot("1", "new"), Note: note})
	wallet.want(protocol.DiskFull, &protocol.Void{Slot: slot("1", "record"), Note: []byte{protocol.RecordMark}, Deadline: c.now})
	c.member("carol").want(protocol.DiskFull, &protocol.Void{Slot: slot("carol", "hop"), Note: note, Deadline: c.now})
}
