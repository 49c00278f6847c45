package attacks_test

// C's machine freezes, so its operator starts C on a spare one, with a copy of its folder. Later the first machine thaws, and
// the two processes take each other's links until one is stopped. H is an ordinary member, which pays itself through C.

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

func TestAMemberRobsAConnectorWhoseOldProcessWakes(t *testing.T) {
	bugs.Open(t, 2, bugs.Always)
	t.Run("control: the old process is restarted beside the new", func(t *testing.T) { robAsItWakes(t, false) })
	t.Run("the old process wakes", func(t *testing.T) { robAsItWakes(t, true) })
}

func robAsItWakes(t *testing.T, wakes bool) {
	n := start(t, spec, "H")
	c := must(n.Config("H"))
	h := newHolder(t.Context(), c)
	idle := func(d time.Duration) {
		end := now().Add(d)
		h.until(func() bool { return now() >= end })
	}
	total := func() (sum protocol.Amount) {
		for _, ledger := range []string{"A", "B"} {
			b := h.do(ledger, &protocol.GetBalance{Account: "H"}).Body.(*protocol.Balance)
			sum += b.Available + b.Held
		}
		return sum
	}
	before := total()

	// 1. The spare machine differs only in its ports.
	must(0, n.Signal("C", syscall.SIGSTOP))
	defer func() { _ = n.Signal("C", syscall.SIGCONT) }()
	folder := filepath.Dir(n.Path("C", local.ConfigFile))
	must(0, os.CopyFS(folder+".spare", os.DirFS(folder)))
	for _, file := range must(filepath.Glob(folder + ".spare/*")) {
		must(0, os.Chmod(file, must(os.Stat(filepath.Join(folder, filepath.Base(file)))).Mode()))
	}
	path := filepath.Join(folder+".spare", local.ConfigFile)
	must(0, os.WriteFile(path, regexp.MustCompile(`(?m)^(listen = .*):\d+`).ReplaceAll(must(os.ReadFile(path)), []byte("$1:0")), 0o600))
	spare := exec.Command(n.Executable, "connector", path)
	spare.Stderr = must(os.Create(filepath.Join(t.TempDir(), "log")))
	must(0, spare.Start())
	defer func() { _, _ = spare.Process.Kill(), spare.Wait() }()
	idle(3 * time.Second)

	// 2. A payment from H on A to H on B, which the spare forwards. It is in order in every way.
	const amount = 30_000_000
	expiry := now().Add(time.Minute)
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: expiry, Receiver: c.Key.Public().Key()}
	slot := protocol.Slot{Payer: "H", Key: protocol.KeyOf("big")}
	in, out := slot.On("A"), slot.On("A").Onward("C").On("B")
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "H", Amount: amount, Expiry: expiry}, Destination: "B"}
	letter := protocol.NewPostbox(c.Key).Seal(c.Network.Member("C").Key, terms.ID(), in, leg)
	h.do("A", &protocol.Prepare{
		Slot: slot, Payee: "C", Amount: amount + 2, Terms: terms, Expiry: expiry.Add(time.Minute), Route: protocol.Route{Origin: "H", Letters: [][]byte{letter}},
	})
	sight := func(ledger string, id protocol.EscrowID) *protocol.Sighting {
		return h.do(ledger, &protocol.Probe{Escrow: id, Payment: terms.ID()}).Body.(*protocol.Sighting)
	}
	for i := 0; !sight("B", out).Found; i++ {
		if idle(50 * time.Millisecond); i > 200 {
			t.Fatalf("the set-up is wrong: the spare did not forward: %s", must(os.ReadFile(spare.Stderr.(*os.File).Name())))
		}
	}

	// 3. H takes its letter key out of its entry, which spreads by itself.
	draft := directory.Edit(*c.Self().Firm, must(config.ReadKey(filepath.Join(n.Dir, "identities", "H.key"))))
	draft.Grants = slices.DeleteFunc(draft.Grants, func(g protocol.Grant) bool { return g.Use == protocol.Letters })
	draft.Grants = append(draft.Grants, protocol.Grant{Name: "H", Use: protocol.Letters, Key: protocol.KeyFromSeed([32]byte{7}).Public().Key()})
	h.out.Send(c.Network.Ledger("A").Replicas[0], &protocol.Directory{Entries: []protocol.Entry{draft.Sign()}})
	idle(time.Second)

	// 4. The first machine is back. Its operator notices after five seconds, and stops it.
	if wakes {
		must(0, n.Signal("C", syscall.SIGCONT))
	} else {
		n.Kill("C")
		must(0, n.Start("C"))
	}
	idle(5 * time.Second)
	n.Kill("C")
	idle(2 * time.Second)

	// 5. H claims, with most of a minute to spare.
	was := sight("A", in).State
	claimed := h.do("B", &protocol.Claim{Escrow: out, Signature: c.Key.Sign(terms.ID().Acceptance())})
	for end := now().Add(20 * time.Second); now() < end && sight("A", in).State == protocol.Prepared; {
		idle(50 * time.Millisecond)
	}
	t.Logf("H to C on A was %s when H claimed (%q). C to H on B is now %s, and H to C on A %s", was, claimed.Refusal, sight("B", out).State, sight("A", in).State)
	if gain := total() - before; gain > 0 {
		t.Fatalf("PROMISE 2 BROKEN: H gained %d cents of honest C's money, and has all its own back", gain)
	}
}
