package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/history"
	"example.com/relay/protocol"
)

// record makes the history: it starts the network, plays the workload and reads the ledgers.
func (r *run) record(ctx context.Context) (err error) {
	began := time.Now()
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := r.start(starting); err != nil {
		return err
	}

	// Operators go on watching until their ledgers have been read.
	var observers sync.WaitGroup
	observing, stop := context.WithCancelCause(ctx)
	finish := sync.OnceValue(func() error { stop(nil); observers.Wait(); return r.closeLogs() })
	defer finish()
	if err := r.connect(); err != nil {
		return err
	}
	for _, o := range r.operators {
		observers.Go(func() { stop(o.shell.Run(observing, o)) })
	}
	if err := r.awaitOperators(starting); err != nil {
		return err
	}
	if err := r.openAccounts(observing); err != nil {
		return err
	}
	r.report.StartupS = round(time.Since(began).Seconds())
	r.say("Ready after %.1f s. Playing %d payments and %d events.", r.report.StartupS, len(r.Rows), len(r.Events))

	times, faults, err := r.play(observing)
	if err != nil {
		return err
	}
	if err := r.moveVolumes(coldFolder, filepath.Join(local.DataFolder, archiveFolder)); err != nil {
		return err
	}
	r.say("Reading every replica.")
	began = time.Now()
	failures := make([]error, len(r.operators))
	var exports sync.WaitGroup
	for i, o := range r.operators {
		exports.Go(func() { failures[i] = o.export(observing, r.folder) })
	}
	exports.Wait()
	failures = append(failures, finish())
	r.report.ExportS = round(time.Since(began).Seconds())

	plain := history.Folder{Path: r.folder.Path}
	directory, err := json.MarshalIndent(r.network.Directory, "", "  ")
	err = errors.Join(err, errors.Join(failures...), r.proofs.Write(r.folder),
		history.Write(plain, history.FaultsFile, faults...),
		os.WriteFile(filepath.Join(plain.Path, history.DirectoryFile), directory, 0o644))
	if err != nil {
		return err
	}
	return history.Write(plain, history.RunFile, times)
}

// connect makes each ledger's operator and customers.
func (r *run) connect() error {
	of := map[int32]*customers{}
	for i, l := range r.Network.Ledgers {
		if !r.Part.Has(i) {
			continue
		}
		c, err := r.network.Config(local.Operator(l.ID))
		if err != nil {
			return err
		}
		r.operators = append(r.operators, newOperator(c, l.ID, r.folder, r.proofs, &r.progress))

		wallet, err := r.network.Client(l.ID)
		if err != nil {
			return err
		}
		wallet.Tickets = !r.ByID
		second := directory.StandbyOf(r.network.Directory.Member(local.Wallet(l.ID)).Firm)
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			if second != nil && strings.HasSuffix(second.API, "/"+address) {
				return r.injector.Dial(ctx, second.Name, address)
			}
			return r.injector.Dial(ctx, local.Wallet(l.ID), address)
		}
		var trust *tls.Config
		if given, ok := wallet.HTTP.Transport.(*http.Transport); ok {
			trust = given.TLSClientConfig
		}
		wallet.HTTP = &http.Client{Transport: &http.Transport{
			TLSClientConfig: trust,
			DialContext:     dial, MaxIdleConnsPerHost: quotesInFlight, DisableCompression: true,
		}}
		log := history.Log[history.Exchange](r.folder, history.WalletFile(l.ID))
		people := newCustomers(r.Workload, &r.progress, wallet, log)
		people.parties = r.Parties
		people.plain, r.customers, of[int32(i)] = r.Plain, append(r.customers, people), people
		url, token, err := r.network.API(l.ID)
		if err == nil {
			people.calls, err = newCaller(url, token, trust, dial)
		}
		if err == nil && second != nil {
			both := &pair{wallet, map[string]*caller{url: people.calls}}
			people.calls = &caller{pair: both}
			both.nodes[second.API], err = newCaller(second.API, token, trust, dial)
		}
		if err != nil {
			return err
		}
	}
	for i := range r.Rows {
		if c := of[r.Rows[i].Sender.Ledger]; c != nil {
			c.rows = append(c.rows, i)
		}
		if c := of[r.Rows[i].Receiver.Ledger]; c != nil {
			c.received++
		}
	}
	return r.shareLines()
}

// shareLines divides the files that the driver may open among the wallets' orders and answers, by their traffic.
// If slow orders could take them all, no acceptance would find a connection.
func (r *run) shareLines() error {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	const least, ownUse = 4, 32 // For each ledger: its links, its logs, quotes, and the least for both queues.
	spare := max(int(min(files.Cur, 1<<20))*3/4-ownUse*len(r.customers), 0)
	share := func(rows int) int { return min(least+spare*rows/max(2*len(r.Rows), 1), plainInFlight) }
	for _, c := range r.customers {
		c.queues[orderQueue].lines, c.queues[answerQueue].lines = share(len(c.rows)), share(c.received)
		c.polls = least + pollsInFlight*len(c.rows)/max(len(r.Rows), 1)
	}
	return nil
}

func (r *run) awaitOperators(ctx context.Context) error {
	for _, o := range r.operators {
		for !o.look().live {
			if !node.Sleep(ctx, 10*time.Millisecond) {
				return fmt.Errorf("watching %s: %w", o.ledger.ID, ctx.Err())
			}
		}
		if o.look().used {
			return fmt.Errorf("%w: %s has been used already, and a run needs a network as it was at genesis", ErrUnusable, o.ledger.ID)
		}
	}
	return nil
}

func (r *run) closeLogs() error {
	var closing errgroup.Group
	for _, o := range r.operators {
		closing.Go(o.log.Close)
	}
	for _, c := range r.customers {
		c.wallet.HTTP.CloseIdleConnections()
		closing.Go(c.log.Close)
	}
	return closing.Wait()
}

// play runs from time zero to the end of the run.
func (r *run) play(parent context.Context) (times history.Run, faults []history.Fault, err error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(parent)
	defer stop()
	for _, c := range r.customers {
		listening := make(chan struct{})
		tasks.Go(func() { c.listen(ctx, sync.OnceFunc(func() { close(listening) })) })
		select {
		case <-listening:
		case <-time.After(patience):
			return times, nil, errors.New("a wallet that was ready opens no stream of events")
		case <-ctx.Done():
		}
	}
	restore, err := r.tune()
	if err != nil {
		return times, nil, err
	}
	defer restore()
	if r.NodeCores > 0 {
		if err := local.LeaveCores(r.NodeCores); err != nil {
			return times, nil, fmt.Errorf("keeping off the nodes' cores: %w", err)
		}
		defer local.LeaveCores(0)
	}

	zero, err := r.begin(ctx)
	if err != nil {
		return times, nil, err
	}
	tasks.Go(func() { r.meter.watch(ctx, zero) })
	tasks.Go(func() { r.report.Steady = r.countSteady(ctx, zero) })
	if r.Years != nil {
		tasks.Go(func() { r.mindArchives(ctx, zero) })
		tasks.Go(func() { r.timeRestarts(ctx, zero) })
	}
	for _, c := range r.customers {
		tasks.Go(func() { c.play(ctx, zero) })
	}
	tasks.Go(func() {
		defer stop()
		faults, err = r.injector.Run(ctx, Stage{r.network, r.folder, zero, now, r.leader, r.notaryLeader, r.committee, r.busiest})
	})
	r.awaitEnd(ctx, zero)
	times = history.Run{Format: history.Format, Zero: zero, End: now(), Part: r.Part, Parties: r.Parties}
	r.after, r.report.RunS = r.meter.read(), round(times.End.Sub(zero).Seconds())
	interrupted := context.Cause(ctx)
	stop()
	tasks.Wait()
	if err == nil {
		err = interrupted
	}
	return times, faults, err
}

// tune keeps the driver light while it shares the machine with the nodes: idle
// threads spin, and the workload's rows are a lot for the collector to walk.
func (r *run) tune() (restore func(), err error) {
	var profile *os.File
	if r.Profile {
		if profile, err = os.Create(filepath.Join(r.Out, profileFile)); err != nil {
			return nil, err
		}
		if err := pprof.StartCPUProfile(profile); err != nil {
			return nil, errors.Join(err, profile.Close())
		}
	}
	const paymentsPerThread = 3000 // A second.
	threads := runtime.GOMAXPROCS(0)
	if len(r.Rows) > 0 && r.Net == "" && r.NodeCores == 0 {
		seconds := 1 + int(r.Rows[len(r.Rows)-1].StartMS/1000)
		runtime.GOMAXPROCS(min((threads+1)/2, 2+len(r.Rows)/seconds/paymentsPerThread))
	} else {
		runtime.GOMAXPROCS(max(threads-r.NodeCores, 1))
	}
	percent := debug.SetGCPercent(400)
	return func() {
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(threads)
		if profile != nil {
			pprof.StopCPUProfile()
			profile.Close()
		}
	}, nil
}

// awaitEnd returns when the last payment is overdue, or sooner if nothing is left that could happen.
func (r *run) awaitEnd(ctx context.Context, zero protocol.Instant) {
	end, eventsOver := r.End().After(zero), zero
	for _, e := range r.Events {
		eventsOver = max(eventsOver, e.Over().After(zero))
	}
	// An escrow that a connector has asked for, and that nobody has seen yet, would show within this time.
	bounds := r.Network.Bounds
	hush := time.Second + 2*time.Duration(bounds.MessageMS+bounds.CommitMS)*time.Millisecond
	blind := func(o *operator) bool { return !o.look().live }

	for busy := zero; now() <= end && node.Sleep(ctx, redraw); {
		started, paid, failed := r.started.Load(), r.paid.Load(), r.failed.Load()
		r.bar(float64(paid+failed)/float64(max(len(r.Rows)/max(r.Part.Of, 1), int(started), 1)), "%.0f s: %d paid, %d not, %d open, %d escrows held",
			now().Sub(zero).Seconds(), paid, failed, started-paid-failed, r.held.Load())
		if !r.Part.Whole() || paid+failed < int64(len(r.Rows)) || r.answers.Load() > 0 || r.held.Load() > 0 || slices.ContainsFunc(r.operators, blind) {
			busy = now()
		} else if now().Sub(max(busy, eventsOver, protocol.Instant(r.changed.Load()))) > hush {
			return
		}
	}
	r.overtime(ctx)
}

// overtime is for a run that has failed already, by leaving escrows or orders open at its end. Only how
// those end can tell lateness from a loss, so it waits for them while any still does.
func (r *run) overtime(ctx context.Context) {
	const stillness, longest = 5 * time.Second, 10 * patience
	open := func() [2]int64 { return [2]int64{r.held.Load(), r.started.Load() - r.paid.Load() - r.failed.Load()} }
	left := open()
	if ctx.Err() != nil || left == [2]int64{} {
		return // A run that is interrupted has not given them their time.
	}
	r.say("%d escrows and %d orders are overdue. Waiting for them to end.", left[0], left[1])
	for began, moved := now(), now(); now().Sub(began) < longest && node.Sleep(ctx, redraw); {
		if open() != left {
			left, moved = open(), now()
		}
		if still := now().Sub(max(moved, protocol.Instant(r.changed.Load()))); still > patience || still > stillness && left == [2]int64{} {
			return
		}
	}
}

func (r *run) leader(ledger string) string {
	for _, o := range r.operators {
		if o.ledger.ID == ledger {
			return o.look().leader
		}
	}
	return ""
}

func (r *run) notaryLeader() (leader string) {
	led := map[string]int{}
	for _, o := range r.operators {
		v := o.look()
		for id, committee := range v.committees {
			if first := r.network.Directory.Identified(committee.Members[0].Identity); first != nil {
				led[first.Name] += v.escrows[id]
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(led)) {
		if led[name] > led[leader] {
			leader = name
		}
	}
	return leader
}

func (r *run) committee() (busiest protocol.Committee) {
	escrows := map[protocol.CommitteeID]int{}
	for _, o := range r.operators {
		v := o.look()
		for id, committee := range v.committees {
			escrows[id] += v.recent[id] + 1 // One that has been idle will do, if all have.
			if escrows[id] > escrows[busiest.ID()] {
				busiest = committee
			}
		}
	}
	return busiest
}

func (r *run) busiest() (ledgers []string) {
	changes := map[string]uint64{}
	for _, o := range r.operators {
		ledgers, changes[o.ledger.ID] = append(ledgers, o.ledger.ID), o.look().cursor
	}
	slices.SortStableFunc(ledgers, func(a, b string) int { return cmp.Compare(changes[b], changes[a]) })
	return ledgers
}
