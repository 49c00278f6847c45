package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/cli/payroll"
	"example.com/relay/protocol"
)

// payrollFlags are what pay asks when it pays from a file.
type payrollFlags struct {
	file, results, currency, total, names string
	dry, retry                            bool
}

func (f *payrollFlags) addTo(cmd *cobra.Command, key *string) {
	cmd.Flags().StringVar(&f.file, "file", "", "pay each row of this CSV `file`, which has the columns receiver, amount and perhaps memo")
	cmd.Flags().StringVar(&f.currency, "currency", "", "with --file: refuse a row whose receiver gets none of these `codes`, as in KES or KES,JPY")
	cmd.Flags().StringVar(&f.total, "total", "", "with --file: confirm the `sums` that the receivers get, as in '1250.50 KES + 18000 JPY'; a script needs it if the file has text that is not understood")
	cmd.Flags().StringVar(&f.names, "check-names", "", "with --file: pay nobody unless each receiver has the name in this `column`")
	cmd.Flag("check-names").NoOptDefVal = "name"
	cmd.Flags().BoolVar(&f.dry, "dry-run", false, "with --file: check and price every row, and send nothing")
	cmd.Flags().BoolVar(&f.retry, "retry-failed", false, "with --file: send again the rows that failed in an earlier run")
	cmd.Flags().StringVar(&f.results, "results", "", "with --file: write each row's outcome to this `file` (default: beside it, as NAME.results.csv)")
	for _, single := range []string{"memo", "receipt", "no-wait", "max-cost", "send", "min-amount", "quote", "name", "parties"} {
		cmd.MarkFlagsMutuallyExclusive("file", single)
	}
	forOne := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch {
		case f.file == "" && *f != payrollFlags{}:
			return errors.New("--currency, --total, --check-names, --dry-run, --retry-failed and --results go with --file: to price one payment, use \"relay quote\"")
		case f.file == "":
			return forOne(cmd, args)
		case len(args) != 1:
			return errors.New("with --file, name only the sender")
		case !protocol.ValidName(*key):
			return errors.New("name the run with letters, digits, - and _, as in --key wages-2027-01: under one name, nobody is paid twice")
		}
		return nil
	}
}

// payFile is "relay pay --file". The command's timeout is for each call, and not for the whole run.
func (s *session) payFile(ctx context.Context, wallet *client.Client, sender, name string, flags orderFlags, f payrollFlags) (err error) {
	s.ctx = ctx
	run := &payroll.Run{Name: name, Wallet: keepAlive(wallet), Within: flags.within, Retry: f.retry, Patience: s.timeout}
	if run.Order, err = flags.order(sender); err != nil {
		return err
	}
	reader := payroll.Reader{Sender: sender, Ledgers: s.money, Amount: func(ledger, text string) (int64, error) { return s.money.parse(ledger, text) }}
	reader.Names = f.names
	reader.Assets = strings.Fields(strings.ReplaceAll(f.currency, ",", " "))
	sheet, err := reader.Read(f.file)
	if err != nil {
		return refusal(protocol.Malformed, "nothing was sent, because of %v", err)
	}
	run.Rows = sheet.Rows
	s.tellIgnored(sheet.Ignored)
	if err := s.confirmTotals(reader, sheet, f); err != nil {
		return err
	}
	if err := withProgress(ctx, "Checking", run, run.Survey); err != nil {
		return err
	}
	results := cmp.Or(f.results, filepath.Join(filepath.Dir(f.file), name+".results.csv"))
	earlier, err := readResults(results)
	if err != nil {
		return err
	}
	departed, err := run.Departed(ctx, payroll.Receivers(earlier))
	if err != nil {
		return err
	}
	first := run.Rows
	if !f.dry {
		f.results, first = results, payroll.AboutToBeSent(first)
	}
	save := func(rows []*payroll.Row) error {
		return saveResults(f.results, reader.Results(slices.Concat(rows, departed)))
	}
	if err := s.checkCover(wallet, run); err != nil {
		return err
	}
	if err := save(first); err != nil { // It must not turn out afterwards that this cannot be done.
		return err
	}
	var stopped error
	if !f.dry {
		stopped = errors.Join(withProgress(ctx, "Paying", run, run.Pay), save(run.Rows))
	}
	sum := payroll.Summarize(run.Rows)
	err = s.answer(map[string]any{"summary": sum, "total": sheet.Totals.String(), "rows": run.Rows, "departed": append([]*payroll.Row{}, departed...)}, func() {
		s.printDeparted(departed)
		s.printRun(run, sum, f)
	})
	if err == nil && (stopped != nil || sum.Failed.Rows+sum.Doubtful.Rows > 0) {
		return &ExitError{1, stopped}
	}
	return err
}

// confirmTotals lets a file be paid unasked only if all its text is understood.
func (s *session) confirmTotals(reader payroll.Reader, sheet *payroll.Sheet, f payrollFlags) error {
	if f.total != "" {
		if err := reader.Confirm(sheet.Totals, f.total); err != nil {
			return refusal(protocol.Malformed, "nothing was sent, because %v", err)
		}
		return nil
	}
	reading := fmt.Sprintf("As it is read, it has %s, and the receivers get %v in all.", count(len(sheet.Rows), "row", "rows"), sheet.Totals)
	if len(sheet.Unclear) == 0 {
		s.say("%s is understood in full. %s", f.file, reading)
		return nil
	}
	doubt := fmt.Sprintf("%s has text that is not understood, and could give a currency or a scale, such as:\n  %s\n%s", f.file, strings.Join(sheet.Unclear, "\n  "), reading)
	advice := fmt.Sprintf("If that is right, add --total '%v'", sheet.Totals)
	switch {
	case f.dry:
		s.say("%s\n%s to pay it without being asked.", doubt, advice)
	case s.ask == nil:
		return refusal(protocol.Malformed, "nothing was sent, because %s\n%s", doubt, advice)
	case !s.ask(doubt + "\nIs that right?"):
		return refusal(protocol.Malformed, "nothing was sent, because the total was not confirmed")
	}
	return nil
}

// keepAlive lets a client keep a connection for each of its calls. Otherwise a long run would use up the machine's ports.
func keepAlive(wallet *client.Client) *client.Client {
	if usual, ok := cmp.Or(wallet.HTTP.Transport, http.DefaultTransport).(*http.Transport); ok {
		transport := usual.Clone()
		transport.MaxIdleConnsPerHost = 100
		wallet.HTTP = &http.Client{Transport: transport}
	}
	return wallet
}

// checkCover keeps a run from paying some of its rows, and then running out of money.
func (s *session) checkCover(wallet *client.Client, run *payroll.Run) error {
	sender, unsent := run.Order.Sender, payroll.Summarize(run.Rows).Unsent
	switch a, err := wallet.Account(s.ctx, sender); {
	case err != nil, unsent.Rows == 0:
		return err
	case a.Standing == protocol.Frozen.String():
		return refusal(protocol.AccountFrozen, "nothing was sent, because %s is frozen", sender)
	case a.Available < unsent.Cost:
		return refusal(protocol.InsufficientFunds, "nothing was sent, because %s would cost %s, and %s has %s",
			count(unsent.Rows, "payment", "payments"), s.money.format(sender, unsent.Cost), sender, s.money.format(sender, a.Available))
	}
	return nil
}

// readResults returns nothing if there is no such file yet.
func readResults(path string) ([]byte, error) {
	if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil, nil
	}
	old, err := os.ReadFile(path)
	if err == nil && !payroll.AreResults(old) {
		err = fmt.Errorf("%s is not a file of results, so it is left alone: name another with --results", path)
	}
	return old, err
}

func saveResults(path string, results []byte) error {
	if path == "" {
		return nil
	}
	if _, err := readResults(path); err != nil {
		return err
	}
	return os.WriteFile(path, results, 0o600)
}

func (s *session) printDeparted(rows []*payroll.Row) {
	const most = 20
	for _, row := range rows[:min(len(rows), most)] {
		s.say("%s is no longer in the file, but an earlier run with this --key sent it %s: %s.", row.Receiver, s.money.format(row.Receiver, row.Amount), stateOf(row.State))
	}
	if len(rows) > most {
		s.say("  and %d more", len(rows)-most)
	}
}

func (s *session) printRun(run *payroll.Run, sum payroll.Summary, f payrollFlags) {
	const most = 20
	sender, listed := run.Order.Sender, 0
	var rows [][]string
	for _, row := range run.Rows {
		if row.State == client.Paid {
			continue
		}
		if listed++; listed <= most {
			cells := []string{fmt.Sprint(row.Line), row.Receiver, s.money.format(row.Receiver, row.Amount), memoOf(row.Memo), stateOf(row.State), ""}
			if row.Failure != nil {
				cells[5] = printable(row.Failure.Message)
			}
			rows = append(rows, cells)
		}
	}
	if listed > 0 {
		s.table("rlrlll", []string{"line", "receiver", "amount", "memo", "state", ""}, rows)
	}
	if listed > most {
		s.say("  and %d more", listed-most)
	}
	tell := func(t payroll.Tally, text string) {
		if t.Rows > 0 {
			s.say("%s", strings.NewReplacer("ROWS", count(t.Rows, "row", "rows"), "COST", bold.of(s.money.format(sender, t.Cost))).Replace(text))
		}
	}
	tell(sum.PaidEarlier, "An earlier run with this --key has paid ROWS, for COST. Those are not paid again.")
	tell(sum.Paid, green.of("Paid")+" ROWS, for COST.")
	tell(sum.Failed, "ROWS "+red.of("failed")+", and cost nothing. To send those again, add --retry-failed.")
	tell(sum.Doubtful, "ROWS may have been paid all the same, and will not be sent again. Ask, and then pay what is missing by itself.")
	tell(sum.Unfinished, "ROWS may still be paid. To find out, run the same command again.")
	if f.dry {
		tell(sum.Unsent, "It would pay ROWS, for COST and at most 1% more.")
		s.say("This was a dry run, so nothing was sent.")
	} else {
		tell(sum.Unsent, "It stopped before ROWS. To send those, run the same command again.")
	}
	if f.results != "" {
		s.say("Each row's outcome is in %s.", f.results)
	}
}

// withProgress draws a bar while a step runs, if somebody is watching.
func withProgress(ctx context.Context, doing string, run *payroll.Run, step func(context.Context) error) error {
	if !isTerminal(os.Stderr) {
		return step(ctx)
	}
	const width = 30
	ended := make(chan error)
	go func() { ended <- step(ctx) }()
	for ticks, line := time.Tick(100*time.Millisecond), ""; ; {
		select {
		case err := <-ended:
			fmt.Fprintf(os.Stderr, "\r%*s\r", len(line), "")
			return err
		case <-ticks:
			done, all := run.Done(), len(run.Rows)
			line = fmt.Sprintf("%s [%-*s] %d of %d", doing, width, strings.Repeat("#", width*done/all), done, all)
			fmt.Fprint(os.Stderr, "\r", line)
		}
	}
}
