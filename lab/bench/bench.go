// Package bench runs a workload on a network of real processes: it plays the
// payments through the wallets' public API, records a history, and has the
// audit judge it. docs/bench.md is the guide.
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/internal/migrate"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
)

// What a run leaves in its folder.
const (
	historyFolder = "history"
	networkFolder = "network"
	breachesFile  = "breaches.txt"
	reportFile    = "report.json"
	pageFile      = "report.html"
	profileFile   = "driver.pprof"
)

const (
	startTimeout = 3 * time.Minute
	// gzipAbove is the most payments whose history, at about 9 kB each, is left as plain text.
	gzipAbove = 250_000
)

// ErrUnusable marks an error in what was asked for. Nothing has been run.
var ErrUnusable = errors.New("unusable input")

// Options say how to run a workload.
type Options struct {
	Out        string       // The folder for the results. Those of an earlier run are replaced, unless it had breaches.
	Net        string       // If set, the folder of a fresh network that is already running.
	Part       history.Part // The share of that network which this driver plays. Unless it is the whole, the run is not audited.
	At         time.Time    // If set, time zero.
	Cuts       []Cut        // What somebody else will do to the machines of that network.
	Executable string       // The relay program, if not this one.
	Faults     Faults       // If nil, a workload with events is unusable.
	Set        []string     // Settings for the nodes, as in local.Options.
	Plain      bool         // Send each order and each answer in a request of its own.
	ByID       bool         // Ask for no tickets, and so wait for each offer until its ledger has it.
	Parties    int          // If set, each order carries so many bytes of party data.
	NodeCores  int          // If set, the nodes have so many cores, and the driver has the rest.
	KeepData   bool         // Leave the nodes' data in Out.
	Profile    bool         // Write a CPU profile of the driver.
	Progress   io.Writer    // For people to watch.
}

// A run is one run of a workload.
type run struct {
	Options
	*screen
	*workload.Workload
	progress
	injector Injector
	network  *local.Network
	folder   history.Folder
	proofs   *history.Proofs

	operators []*operator // For each of the part's ledgers, as are the customers.
	customers []*customers

	meter         meter
	ageing        ageing
	before, after reading
	mu            sync.Mutex // For the report's Crashes.
	report        Report
}

// Run runs the workload in a folder. A run that fails its marks is not an error.
func Run(ctx context.Context, folder string, options Options) (*Report, error) {
	r := &run{Options: options, screen: newScreen(options.Progress), proofs: history.NewProofs(), report: Report{Settings: options.Set, Plain: options.Plain, ByID: options.ByID, Parties: options.Parties, Crashes: []string{}}}
	if err := r.prepare(folder); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	err := r.record(ctx)
	if r.stop(); err != nil {
		return nil, errors.Join(err, r.dropData())
	}

	if !r.Part.Whole() {
		return &r.report, r.accountForPart()
	}
	r.say("Auditing %s.", r.folder.Path)
	began := time.Now()
	if r.report.Result, err = r.audit(r.folder.Path); err != nil {
		return nil, err // The nodes' data may show what the history does not.
	}
	r.report.AuditS, r.report.Cores, r.report.Elsewhere = round(time.Since(began).Seconds()), runtime.NumCPU(), r.Net != ""
	r.report.Reads = r.reads.total()
	r.report.account(&r.meter, r.before, r.after)
	if r.Years != nil {
		r.judgeAgeing()
	}
	return &r.report, errors.Join(r.keepEvidence(), r.report.write(r.Out), r.report.writePage(r.Out))
}

// prepare reads and checks all the input, and starts nothing.
func (r *run) prepare(folder string) (err error) {
	if err := r.checkPart(); err != nil {
		return err
	}
	if r.Workload, err = workload.Read(folder); err != nil {
		return err
	}
	switch {
	case r.NodeCores < 0 || r.NodeCores >= runtime.NumCPU():
		return fmt.Errorf("the nodes cannot have %d cores: there are %d, and the driver needs one", r.NodeCores, runtime.NumCPU())
	case r.Parties != 0 && (r.Parties < minParties || r.Parties > maxParties):
		return fmt.Errorf("party data takes %d to %d bytes", minParties, maxParties)
	case r.Years != nil && r.Net != "":
		return errors.New("a network that was started elsewhere cannot be given a horizon")
	case len(r.Events) == 0:
		r.injector = calm{}
	case r.Net != "":
		return errors.New("events cannot be injected into a network that was started elsewhere")
	case r.Faults == nil:
		return fmt.Errorf("%s: event 0 (%s) cannot be injected", workload.EventsFile, r.Events[0].Do)
	default:
		if r.injector, err = r.Faults(r.Workload); err != nil {
			return err
		}
	}
	if r.Net != "" && slices.ContainsFunc(r.Rows, func(row workload.Row) bool { return row.Action == workload.Unasked }) {
		return errors.New("receivers cannot be made automatic in a network that was started elsewhere")
	}
	if r.Net != "" {
		if r.network, err = local.Open(r.Net); err != nil {
			return err
		}
		if !reflect.DeepEqual(r.network.Spec, r.Network) {
			return fmt.Errorf("%s was not made from this workload's %s", r.Net, workload.NetworkFile)
		}
		if r.injector, err = told(r.Cuts, r.network); err != nil {
			return err
		}
	}
	r.folder = history.Folder{Path: filepath.Join(r.Out, historyFolder), Gzip: len(r.Rows) > gzipAbove}
	if err := r.clearOut(); err != nil {
		return err
	}
	return r.Copy(filepath.Join(r.folder.Path, history.WorkloadFolder))
}

// clearOut removes an earlier run's results, and nothing that it is not sure of. Those of a run with breaches are only set aside.
func (r *run) clearOut() error {
	var earlier []string
	_, noEarlierRun := os.Stat(filepath.Join(r.folder.Path, history.WorkloadFolder, workload.MarksFile))
	for _, name := range []string{networkFolder, reportFile, pageFile, profileFile, usageFile, historyFolder, breachesFile} {
		path := filepath.Join(r.Out, name)
		if _, absent := os.Stat(path); absent != nil {
			continue
		}
		if noEarlierRun != nil || within(path, r.Folder) || r.Net != "" && within(path, r.Net) {
			return fmt.Errorf("%s is in the way: remove it, or choose another folder for the results", path)
		}
		earlier = append(earlier, name)
	}
	if slices.Contains(earlier, breachesFile) {
		return r.setAside(earlier)
	}
	for _, name := range earlier {
		if err := os.RemoveAll(filepath.Join(r.Out, name)); err != nil {
			return err
		}
	}
	return nil
}

func within(folder, path string) bool {
	folder, _ = filepath.Abs(folder)
	path, _ = filepath.Abs(path)
	relative, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(relative)
}

// start brings the network up, or waits for the one that was started elsewhere.
func (r *run) start(ctx context.Context) (err error) {
	if r.Net != "" {
		r.say("Waiting for the network of %s.", r.Net)
		return r.network.WaitReady(ctx)
	}
	if r.Years != nil {
		set, err := r.settleAgeing()
		if err != nil {
			return err
		}
		r.Set = append(set, r.Set...)
	}
	if r.network, err = local.Create(filepath.Join(r.Out, networkFolder), r.Network, local.Options{Set: r.Set}); err != nil {
		return err
	}
	r.network.Cores, r.report.NodeCores = r.NodeCores, r.NodeCores
	if r.Executable != "" {
		r.network.Executable = r.Executable
	}
	r.network.OnCrash(func(_ string, err error) {
		r.say("%v", err)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.report.Crashes = append(r.report.Crashes, err.Error())
	})
	if err := errors.Join(r.injector.Prepare(r.network), r.chooseAutoAccept()); err != nil {
		return err
	}
	r.say("Starting %d processes.", len(r.Network.Nodes()))
	if r.report.Tuned = r.network.Tuned(); r.report.Tuned {
		r.say("They are tuned to share a machine. %s=off would leave that out.", local.SharedMachine)
	}
	return r.network.Up(ctx)
}

// chooseAutoAccept gives each wallet its customers' choices before it starts, in the file that it takes in at an upgrade.
// Thousands of calls to its API would take minutes.
func (r *run) chooseAutoAccept() (err error) {
	choices := map[string]map[string]bool{}
	for customer, automatic := range r.Automatic {
		wallet := local.Wallet(r.Ledger(customer).ID)
		if automatic && choices[wallet] == nil {
			choices[wallet] = map[string]bool{}
		}
		if automatic {
			choices[wallet][customer.Account()] = true
		}
	}
	for wallet, accounts := range choices {
		folder := r.network.Path(wallet, local.DataFolder)
		data, _ := json.Marshal(migrate.FiledChoices{Format: 1, AutoAccept: accounts}) // Every field can be encoded.
		err = errors.Join(err, os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, migrate.ChoicesFile), data, 0o600))
	}
	return err
}

// ownsNetwork reports whether the run has made one.
func (r *run) ownsNetwork() bool { return r.network != nil && r.Net == "" }

func (r *run) stop() {
	if r.ownsNetwork() {
		r.network.Close()
	}
	r.ageing.stop()
}

// dropData leaves the nodes' configurations and logs.
func (r *run) dropData() (err error) {
	if !r.ownsNetwork() || r.KeepData {
		return nil
	}
	for _, n := range r.network.Directory.Members {
		err = errors.Join(err, os.RemoveAll(r.network.Path(n.Name, local.DataFolder)))
	}
	return errors.Join(err, os.RemoveAll(filepath.Join(r.Out, storeFolder)))
}
