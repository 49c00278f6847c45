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
	var flags filterFlags
	cmd := &cobra.Command{Use: "history ACCOUNT", Short: "List an account's payments, newest first", Args: cobra.ExactArgs(1)}
	cmd.Flags().UintVar(&limit, "limit", 20, "the most payments to list; 0 for all")
	cmd.Flags().BoolVar(&ids, "ids", false, "show each payment's id, by which it can be returned, in place of its key")
	flags.addTo(cmd)
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		underWay, err := wallet.UnderWay(s.ctx, args[0]) // First, so that one which ends meanwhile is not missed.
		if err != nil {
			return err
		}
		filter, err := flags.filter(s.money, args[0])
		if err != nil {
			return err
		}
		payments, err := gather(cmd, limit, func(before uint64) (client.History, error) { return wallet.Search(s.ctx, args[0], filter, before) })
		if err != nil {
			return err
		}
		if filter == (client.Filter{}) {
			payments = append(stillPending(underWay.Payments, payments), payments...)
			payments = payments[:min(cmp.Or(limit, math.MaxUint), uint(len(payments)))]
		} else if len(payments) == 0 && !s.json {
			s.say("No payment of %s that has ended is like that.", args[0])
			return nil
		}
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
	var bare bool
	cmd := &cobra.Command{Use: "statement ACCOUNT", Short: "Print an account's payments as CSV, oldest first", Args: cobra.ExactArgs(1)}
	layouts := []string{time.DateOnly, time.RFC3339}
	cmd.Flags().TimeVar(&from, "from", time.Time{}, layouts, "start with this `day` in UTC, such as 2027-01-01, or at a time that the history shows")
	cmd.Flags().TimeVar(&until, "until", time.Time{}, layouts, "stop before this `day` or time")
	cmd.Flags().BoolVar(&bare, "no-balances", false, "leave out the balances and the marks on returned payments, which are worked back from the present")
	s.account(cmd, func(wallet *client.Client, args []string) error {
		write := wallet.FullStatement
		if bare {
			write = wallet.Statement
		}
		return s.showCSV(func(to io.Writer) error { return write(s.ctx, args[0], from, until, to) })
	})
	printsCSV(cmd)
	return s.unhurried(cmd)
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
