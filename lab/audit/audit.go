// Package audit judges a run from its history alone. It believes what customers
// were sent and what ledgers showed, and nothing that a node says about itself.
package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// never is the time of something that was not seen to happen.
const never = protocol.Instant(math.MaxInt64)

type auditor struct {
	*workload.Workload
	history.Run
	parts      []part
	folder     history.Folder // That of the part being read.
	directory  *config.Directory
	faults     []history.Fault
	connectors map[string]*local.ConnectorSpec

	proofs
	ledgers    map[string]*ledger
	senders    []sender                          // By row.
	receivers  [][]*offer                        // By row.
	byDeadline func() map[protocol.Instant][]int // Rows.

	due                protocol.Instant // When the last payment is overdue.
	breaches, warnings findings
	unread             findings     // The checks that lacked their data. Each fails the run, and is no breach.
	judged, toJudge    atomic.Int64 // Rows, for Watch.
}

// A part is what one driver recorded.
type part struct {
	history.Folder
	history.Part
}

// Audit checks the history in a folder against every rule, and scores it. An
// error means that the history cannot be read, not that the run failed.
// A run of several drivers has a folder for each. All but the first may be URLs.
func Audit(paths ...string) (*Result, error) { return newAuditor(paths).audit() }

func newAuditor(paths []string) *auditor {
	a, read := new(auditor), new(atomic.Int64)
	for _, path := range paths {
		a.parts = append(a.parts, part{Folder: history.Folder{Path: path, BytesRead: read}})
	}
	a.folder = a.parts[0].Folder
	return a
}

// Watch is Audit, and reports once in each period what it is doing, and what share of that is done.
func Watch(paths []string, period time.Duration, report func(stage string, done float64)) (*Result, error) {
	a := newAuditor(paths)
	size, read := a.folder.Size()*int64(len(paths)), a.folder.BytesRead
	ctx, stop := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for node.Sleep(ctx, period) {
			if rows := a.toJudge.Load(); rows > 0 {
				report("judging the payments", float64(a.judged.Load())/float64(rows))
			} else {
				report("reading the history", min(1, float64(read.Load())/float64(max(size, 1))))
			}
		}
	})
	defer watcher.Wait()
	defer stop()
	return a.audit()
}

func (a *auditor) audit() (*Result, error) {
	if err := a.readWorld(); err != nil {
		return nil, err
	}
	for _, p := range a.parts {
		if err := a.readPart(p); err != nil {
			return nil, err
		}
	}
	ledgers := a.Network.Ledgers
	a.toJudge.Store(int64(len(a.Rows)))
	a.due = a.Workload.End().After(a.Zero)
	a.verifySignatures()
	a.indexEarly()
	a.byDeadline = sync.OnceValue(a.indexDeadlines)

	fates := make([]fate, len(a.Rows))
	inParallel(len(fates), func(row int) { fates[row] = a.judge(row); a.judged.Add(1) })
	a.checkFloods()
	inParallel(len(ledgers), func(i int) { a.findStrays(a.ledgers[ledgers[i].ID]) })
	a.checkEvents()
	return a.score(fates), nil
}

// readPart reads the ledgers and wallets of one driver. Seals are most of what an audit would hold, and no other part refers to these.
func (a *auditor) readPart(p part) error {
	a.folder = p.Folder
	defer func() { a.seals, a.proven = nil, nil }()
	if err := a.readProofs(); err != nil {
		return err
	}
	ledgers := a.Network.Ledgers
	failures := make([]error, 2*len(ledgers))
	inParallel(len(failures), func(i int) {
		switch {
		case !p.Has(i / 2):
		case i%2 == 0:
			l := a.ledgers[ledgers[i/2].ID]
			l.driver = p.Part
			failures[i] = a.readLedger(l)
		default:
			failures[i] = a.readWallet(int32(i / 2))
		}
	})
	return errors.Join(failures...)
}

// readRuns makes sure that the parts are all those of one run.
func (a *auditor) readRuns() error {
	for i := range a.parts {
		p := &a.parts[i]
		runs, err := history.Read[history.Run](p.Folder, history.RunFile)
		if err != nil {
			return fmt.Errorf("not the history of a finished run: %w", err)
		}
		if len(runs) != 1 || runs[0].Format != history.Format {
			return fmt.Errorf("%s must be one line with the format %d", history.RunFile, history.Format)
		}
		if p.Part = runs[0].Part; i == 0 {
			a.Run = runs[0]
		}
		repeated := slices.ContainsFunc(a.parts[:i], func(other part) bool { return other.Part == p.Part })
		if max(p.Of, 1) != len(a.parts) || !p.Has(max(p.Number-1, 0)) || repeated || runs[0].Zero != a.Zero {
			return fmt.Errorf("%s is part %v of its run: give every part of one run, each once", p.Path, p.Part)
		}
	}
	if a.folder.Served() {
		return errors.New("the first part must be a folder on this machine")
	}
	return nil
}

func (a *auditor) readWorld() (err error) {
	if err := a.readRuns(); err != nil {
		return err
	}
	a.committees = map[protocol.CommitteeID]*protocol.Committee{}
	for i := range a.shards {
		a.shards[i].conditions = map[protocol.PaymentID]*condition{}
	}
	if a.Workload, err = workload.Read(filepath.Join(a.folder.Path, history.WorkloadFolder)); err != nil {
		return err
	}
	if a.directory, err = config.ReadMembers(filepath.Join(a.folder.Path, history.DirectoryFile)); err != nil {
		return err
	}
	for _, node := range a.Network.Nodes() {
		if !a.directory.Is(node.Member(), node.Role) {
			return fmt.Errorf("%s does not list %s", history.DirectoryFile, node.Member())
		}
	}
	a.ledgers, a.connectors = map[string]*ledger{}, map[string]*local.ConnectorSpec{}
	for i, l := range a.Network.Ledgers {
		a.ledgers[l.ID] = &ledger{LedgerSpec: &a.Network.Ledgers[i], hops: map[protocol.EscrowID]*hop{}}
	}
	for i, c := range a.Network.Connectors {
		a.connectors[c.ID] = &a.Network.Connectors[i]
	}
	a.senders, a.receivers = make([]sender, len(a.Rows)), make([][]*offer, len(a.Rows))
	a.faults, err = history.Read[history.Fault](a.folder, history.FaultsFile)
	return err
}

// checkEvents makes sure that no event was skipped, and none was made up.
func (a *auditor) checkEvents() {
	for i, e := range a.Events {
		injected := func(f history.Fault) bool {
			return f.Event == i && len(f.Nodes) > 0 && (f.Do != "roll" || f.Evidence["restarted"] == int64(len(f.Nodes)))
		}
		if e.AtMS < a.Workload.End() && !slices.ContainsFunc(a.faults, injected) {
			a.breaches.add(EventMissed, "event %d (%s %v) never took effect", i, e.Do, e.Target)
		}
	}
	for _, f := range a.faults {
		if f.Evidence[history.DisksDiscarded] > 0 {
			a.breaches.add(DiskDiscarded, "after event %d, a torn write was taken for corruption: %s", f.Event, f.Note)
		}
		outside := f.Event == history.Outside && len(a.Events) == 0 && (f.Do == "kill" || f.Do == "partition")
		if !outside && (f.Event < 0 || f.Event >= len(a.Events) || a.Events[f.Event].Do != f.Do) {
			a.breaches.add(DriverStrayed, "the workload has no event %d that does %s", f.Event, f.Do)
		}
	}
}

// dishonest reports whether a node misbehaved at any time from one instant to another.
func (a *auditor) dishonest(node string, from, to protocol.Instant) bool {
	for i := range a.faults {
		if f := &a.faults[i]; f.Do == "misbehave" && f.From <= to && f.To >= from && slices.Contains(f.Nodes, node) {
			return true
		}
	}
	return false
}

// walletKey is the key with which a customer's wallet signs for it.
func (a *auditor) walletKey(c workload.Customer) protocol.PublicKey {
	return a.directory.Member(local.Wallet(a.Ledger(c).ID)).Key
}

// inParallel calls do with every number below n, on all cores.
func inParallel(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}
