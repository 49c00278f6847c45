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
	folder     history.Folder
	directory  *config.Directory
	faults     []history.Fault
	connectors map[string]*local.ConnectorSpec

	proofs
	ledgers    map[string]*ledger
	senders    []sender                          // By row.
	receivers  [][]*offer                        // By row.
	byDeadline func() map[protocol.Instant][]int // Rows.

	breaches, warnings findings
	judged, toJudge    atomic.Int64 // Rows, for Watch.
}

// Audit checks the history in a folder against every rule, and scores it. An
// error means that the history cannot be read, not that the run failed.
func Audit(path string) (*Result, error) { return newAuditor(path).audit() }

func newAuditor(path string) *auditor {
	return &auditor{folder: history.Folder{Path: path, BytesRead: new(atomic.Int64)}}
}

// Watch is Audit, and reports once in each period what it is doing, and what share of that is done.
func Watch(path string, period time.Duration, report func(stage string, done float64)) (*Result, error) {
	a, size := newAuditor(path), history.Folder{Path: path}.Size()
	ctx, stop := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for node.Sleep(ctx, period) {
			if rows := a.toJudge.Load(); rows > 0 {
				report("judging the payments", float64(a.judged.Load())/float64(rows))
			} else {
				report("reading the history", min(1, float64(a.folder.BytesRead.Load())/float64(max(size, 1))))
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
	if err := a.readProofs(); err != nil {
		return nil, err
	}
	ledgers := a.Network.Ledgers
	failures := make([]error, 2*len(ledgers))
	inParallel(len(failures), func(i int) {
		if i%2 == 0 {
			failures[i] = a.readLedger(a.ledgers[ledgers[i/2].ID])
		} else {
			failures[i] = a.readWallet(int32(i / 2))
		}
	})
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	a.toJudge.Store(int64(len(a.Rows)))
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

func (a *auditor) readWorld() (err error) {
	runs, err := history.Read[history.Run](a.folder, history.RunFile)
	if err != nil {
		return fmt.Errorf("not the history of a finished run: %w", err)
	}
	if len(runs) != 1 || runs[0].Format != history.Format {
		return fmt.Errorf("%s must be one line with the format %d", history.RunFile, history.Format)
	}
	a.Run = runs[0]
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
		if f.Event < 0 || f.Event >= len(a.Events) || a.Events[f.Event].Do != f.Do {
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
