package cli

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

func balanceCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "balance ACCOUNT", Short: "Show an account's money", Args: cobra.ExactArgs(1)}
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		a, err := wallet.Account(s.ctx, args[0])
		if err != nil {
			return err
		}
		return s.answer(a, func() {
			held := ""
			if a.Held > 0 {
				held = ", and " + s.money.format(args[0], a.Held) + " locked in payments under way"
			}
			s.say("%s has %s%s.", args[0], bold.of(s.money.format(args[0], a.Available)), held)
		})
	})
}

func historyCommand() *cobra.Command {
	var s session
	var limit uint
	var ids bool
	cmd := &cobra.Command{Use: "history ACCOUNT", Short: "List an account's payments, newest first", Args: cobra.ExactArgs(1)}
	cmd.Flags().UintVar(&limit, "limit", 20, "the most payments to list; 0 for all")
	cmd.Flags().BoolVar(&ids, "ids", false, "show each payment's id, by which it can be returned, in place of its key")
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		underWay, err := wallet.UnderWay(s.ctx, args[0]) // First, so that one which ends meanwhile is not missed.
		if err != nil {
			return err
		}
		payments, limit := []client.Payment{}, cmp.Or(limit, math.MaxUint)
		for before, more := uint64(0), true; more && uint(len(payments)) < limit; {
			page, err := wallet.History(s.ctx, args[0], before)
			if customer.RefusalOf(err) == protocol.Archived && len(payments) > 0 {
				cmd.PrintErrln("Any older payments are in a part of the ledger's archive that is out of reach (archived).")
				break
			} else if err != nil {
				return err
			}
			for _, e := range page.Events {
				payments = append(payments, e.Payment)
			}
			before, more = page.Before, page.Before != 0
		}
		payments = append(stillPending(underWay.Payments, payments), payments...)
		payments = payments[:min(limit, uint(len(payments)))]
		return s.answer(payments, func() { s.printHistory(args[0], payments, ids) })
	})
}

// stillPending leaves out of some pending payments those that have since ended.
func stillPending(pending, ended []client.Payment) []client.Payment {
	keys := map[string]bool{}
	for _, p := range ended {
		if !p.Deadline.IsZero() { // Cash has none, and may have the same key.
			keys[p.Key] = true
		}
	}
	return slices.DeleteFunc(pending, func(p client.Payment) bool { return keys[p.Key] })
}

func (s *session) printHistory(account string, payments []client.Payment, ids bool) {
	if len(payments) == 0 {
		s.say("%s has no payments yet.", account)
		return
	}
	var rows [][]string
	heading := "key"
	for _, p := range payments {
		who, change := "to "+p.Receiver, "-"+s.money.format(account, cmp.Or(p.Cost, p.Amount)) // A plain transfer costs its amount.
		if p.Incoming {
			who, change = "from "+cmp.Or(p.Sender, "an unknown sender"), "+"+s.money.format(account, p.Amount)
		}
		if p.Returns != "" {
			who = "returned " + who
		}
		if ids {
			heading, p.Key = "id", p.ID
		}
		if p.State != client.Paid {
			change = ""
		}
		when := ""
		if !p.Updated.IsZero() { // A wallet that has restarted does not know when a waiting order was made.
			when = moment(p.Updated)
		}
		rows = append(rows, []string{when, stateOf(p.State), who,
			s.money.format(p.Receiver, p.Amount), change, string(p.Mode), printable(p.Key), memoOf(p.Memo)})
	}
	s.table("lllrrlll", []string{"when", "state", "who", "amount", "change", "mode", heading, "memo"}, rows)
}

func statementCommand() *cobra.Command {
	var s session
	var from, until time.Time
	cmd := &cobra.Command{Use: "statement ACCOUNT", Short: "Print an account's payments as CSV, oldest first", Args: cobra.ExactArgs(1)}
	layouts := []string{time.DateOnly, time.RFC3339}
	cmd.Flags().TimeVar(&from, "from", time.Time{}, layouts, "start with this `day` in UTC, such as 2027-01-01, or at a time that the history shows")
	cmd.Flags().TimeVar(&until, "until", time.Time{}, layouts, "stop before this `day` or time")
	s.account(cmd, func(wallet *client.Client, args []string) error {
		return s.showCSV(func(to io.Writer) error { return wallet.Statement(s.ctx, args[0], from, until, to) })
	})
	printsCSV(cmd)
	return cmd
}

// showCSV prints what write writes. For a terminal it first makes every cell printable.
func (s *session) showCSV(write func(io.Writer) error) error {
	if !onTerminal {
		return write(s.out)
	}
	var whole bytes.Buffer
	if err := write(&whole); err != nil {
		return err
	}
	return printCSV(s.out, &whole)
}
