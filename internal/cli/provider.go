package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// walletOf reaches a ledger's wallet.
func (s *session) walletOf(ledger string) (*client.Client, error) {
	if !protocol.ValidName(ledger) {
		return nil, refusal(protocol.Malformed, "%q is not the name of a ledger, such as kenya", ledger)
	}
	wallet, err := s.wallet(ledger + ":0")
	if err != nil {
		return nil, err
	}
	if info, err := wallet.Info(s.ctx); err == nil && info.Ledger != ledger {
		return nil, refusal(protocol.UnknownAccount, "this wallet serves %s, not %s", info.Ledger, ledger)
	}
	return wallet, nil
}

// provider is customer for a command whose first argument is a ledger, or an account on it. A subcommand is in no group.
func (s *session) provider(cmd *cobra.Command, run func(wallet *client.Client, args []string) error) *cobra.Command {
	group := cmd.GroupID
	s.customer(cmd, func(args []string) error {
		ledger, _, _ := strings.Cut(args[0], ":")
		wallet, err := s.walletOf(ledger)
		if err != nil {
			return err
		}
		return run(wallet, args)
	})
	cmd.GroupID = group
	return cmd
}

// oneLedger is the Args of a command that is about all of a ledger's accounts.
func oneLedger(cmd *cobra.Command, args []string) error {
	if len(args) > 0 && strings.Contains(args[0], ":") {
		return errors.New("this is for all of a ledger's accounts, and cannot be kept to one: name the ledger alone")
	}
	return cobra.ExactArgs(1)(cmd, args)
}

// unhurried takes the usual limit off a command whose time grows with its work.
func (s *session) unhurried(cmd *cobra.Command) *cobra.Command {
	s.timeout, cmd.Flag("timeout").DefValue = 0, "0s"
	return cmd
}

func accountsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "accounts", Short: "List, open, freeze and close customers' accounts", GroupID: GroupProvider}
	cmd.AddCommand(
		listAccountsCommand(),
		changeAccountsCommand(client.Open, "Opened", "Open new accounts"),
		changeAccountsCommand(client.Rename, "Renamed", "Change the names of their holders"),
		changeAccountsCommand(client.Freeze, "Now frozen:", "Keep money from leaving some accounts"),
		changeAccountsCommand(client.Unfreeze, "Not frozen now:", "Lift their freezes"),
		changeAccountsCommand(client.Close, "Closed", "Close empty accounts, so that nobody can pay them"),
		changeAccountsCommand(client.Reopen, "Reopened", "Give closed accounts to new holders"),
	)
	return cmd
}

func listAccountsCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "list LEDGER", Short: "List the accounts, with their balances", Args: oneLedger}
	return s.unhurried(s.provider(cmd, func(wallet *client.Client, _ []string) (err error) {
		all := []client.ListedAccount{}
		for page, more := (client.AccountPage{}), true; more; more = page.Next != "" {
			if page, err = wallet.Accounts(s.ctx, page.Next); err != nil {
				return err
			}
			all = append(all, page.Accounts...)
		}
		return s.answer(all, func() {
			var rows [][]string
			for _, a := range all {
				rows = append(rows, []string{a.Account, a.Standing, s.money.format(a.Account, a.Available), s.money.format(a.Account, a.Held)})
			}
			s.table("llrr", []string{"account", "standing", "available", "held"}, rows)
		})
	}))
}

func changeAccountsCommand(action client.Action, did, short string) *cobra.Command {
	var s session
	var file, reason, name, key string
	cmd := &cobra.Command{
		Use: string(action) + " {ACCOUNT... | LEDGER --file FILE}", Short: short,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 || file != "" && (len(args) > 1 || strings.Contains(args[0], ":")) {
				return errors.New("name some accounts, or else a ledger and a --file")
			}
			if name != "" && (len(args) > 1 || file != "") {
				return errors.New("--name is for one account: for more, give the file a column \"name\"")
			}
			return nil
		},
	}
	if action.TakesNames() {
		cmd.Flags().StringVar(&name, "name", "", "its holder's, for senders to check; a file may have a column \"name\"")
	}
	var lost bool
	if action == client.Close {
		cmd.Flags().StringVar(&key, "key", "", "a name for this closing: a repeat with it never closes a later holder's account")
		cmd.Flags().BoolVar(&lost, "lost", false, "repeat a pooled account's closing that a restore has lost, though the core has a new holder")
	}
	cmd.Flags().StringVar(&file, "file", "", "take the accounts from the column \"account\" of this CSV `file`")
	cmd.Flags().StringVar(&reason, "reason", "", "why, for the audit log")
	return s.unhurried(s.provider(cmd, func(wallet *client.Client, accounts []string) (err error) {
		names := append(make([]string, len(accounts)-1), name)
		if file != "" {
			if accounts, names, err = s.readAccounts(file, accounts[0]); err != nil {
				return err
			}
		}
		if twice := doubled(accounts); action.TakesNames() && len(twice) > 0 {
			return refusal(protocol.Malformed, "nothing was changed, since an account has one holder, and these are named more than once: %s", printable(strings.Join(twice, ", ")))
		}
		changed, unchanged, failures := 0, []string{}, map[string]*client.Error{}
		putBack := map[string][]client.Payment{}
		for some := range slices.Chunk(accounts, client.MaxBatch) {
			change := client.AccountChange{Action: action, Accounts: some, Reason: reason, Key: key, Lost: lost}
			if action.TakesNames() {
				change.Names, names = names[:len(some)], names[len(some):]
			}
			result, err := wallet.ChangeAccounts(s.ctx, change)
			if err != nil {
				s.say("%s %s so far. It is safe to repeat the command.", did, count(changed, "account", "accounts"))
				return err
			}
			for i, account := range some {
				if why := result.Refused[i]; why != nil {
					failures[account] = why
					s.say("%s %s: %s (%s).", red.of("Refused"), printable(account), why.Message, why.Code)
				}
				if payments := result.PutBack[i]; len(payments) > 0 {
					putBack[account] = payments
				}
			}
			for _, i := range result.Unchanged {
				unchanged = append(unchanged, some[i])
				s.say("Left %s as it is: %s.", printable(some[i]), whyUnchanged(&change))
			}
			changed += len(some) - len(result.Refused) - len(result.Unchanged)
		}
		answer := map[string]any{"changed": changed, "unchanged": unchanged, "refused": failures}
		if len(putBack) > 0 {
			answer["put_back"] = putBack
		}
		err = s.answer(answer, func() {
			for _, account := range slices.Sorted(maps.Keys(putBack)) {
				s.say("These payments were put back on %s, and count as its last holder's. See from your own records which were the next holder's:", printable(account))
				s.printHistory(account, putBack[account], true)
			}
			s.say("%s %s.", did, count(changed, "account", "accounts"))
		})
		if err == nil && len(failures) > 0 {
			return &ExitError{Status: 1}
		}
		return err
	}))
}

func whyUnchanged(c *client.AccountChange) string {
	switch {
	case c.Action != client.Close:
		return "it was open already, in the same name or in none"
	case c.Key != "":
		return "it has had a closing with this key"
	}
	return "its lost closings have been repeated already. If this is a further one, give it a --key"
}

// doubled lists the accounts that a list has more than once.
func doubled(accounts []string) (twice []string) {
	times := map[string]int{}
	for _, account := range accounts {
		if times[account]++; times[account] == 2 {
			twice = append(twice, account)
		}
	}
	return twice
}

func depositCommand() *cobra.Command {
	return cashCommand("deposit", "Credit a customer with cash, from the provider's float", "Deposited %s to %s.", (*client.Client).Deposit)
}

func withdrawCommand() *cobra.Command {
	return cashCommand("withdraw", "Debit a customer for cash, to the provider's float", "Withdrew %s from %s.", (*client.Client).Withdraw)
}

func cashCommand(name, short, did string, move func(*client.Client, context.Context, string, client.Cash) (client.Payment, error)) *cobra.Command {
	var s session
	var cash client.Cash
	cmd := &cobra.Command{Use: name + " ACCOUNT AMOUNT", Short: short, Args: cobra.MinimumNArgs(2), GroupID: GroupProvider}
	cmd.Flags().StringVar(&cash.Key, "key", "", "a name for it: repeating it never moves money twice (default: a new one)")
	cmd.Flags().StringVar(&cash.Reference, "reference", "", "a note for statements and webhooks, such as the number of a till's slip")
	if name == "withdraw" {
		cmd.Flags().BoolVar(&cash.PaidOut, "paid-out", false, "its cash left before the ledger was restored: take it while all else is halted")
	}
	return s.provider(cmd, func(wallet *client.Client, args []string) (err error) {
		if cash.Amount, err = s.money.parse(args[0], args[1:]...); err != nil {
			return err
		}
		if cash.PaidOut && cash.Key == "" {
			return refusal(protocol.Malformed, "--paid-out needs the --key that the withdrawal had, or one that survived would be made twice")
		}
		cash.Key = cmp.Or(cash.Key, client.NewKey())
		p, err := move(wallet, s.ctx, args[0], cash)
		if err != nil {
			return keyed(cash.Key, err)
		}
		return s.answer(p, func() { s.say(did, bold.of(s.money.format(args[0], p.Amount)), args[0]) })
	})
}

func exportCommand() *cobra.Command {
	var s session
	var period client.Period
	cmd := &cobra.Command{
		Use: "export LEDGER", Short: "Close a period: print every balance and entry as CSV", Args: oneLedger, GroupID: GroupProvider,
		Example: "  relay export kenya --from 2027-01-04 --until 2027-01-05\n  relay export kenya --after 81442",
	}
	layouts := []string{time.DateOnly, time.RFC3339}
	cmd.Flags().TimeVar(&period.From, "from", time.Time{}, layouts, "start with this `day` in UTC, or at a time such as 2027-01-08T00:00:00+03:00")
	cmd.Flags().TimeVar(&period.Until, "until", time.Time{}, layouts, "stop before this `day` or time")
	cmd.Flags().Uint64Var(&period.After, "after", 0, "start after this `cursor`, from the last line of the export before")
	cmd.Flags().Uint64Var(&period.Through, "through", 0, "stop at this `cursor`")
	s.provider(cmd, func(wallet *client.Client, _ []string) error {
		return s.showCSV(func(to io.Writer) error { return wallet.Export(s.ctx, period, to) })
	})
	printsCSV(cmd)
	return s.unhurried(cmd)
}

func auditCommand() *cobra.Command {
	var s session
	var limit uint
	cmd := &cobra.Command{Use: "audit-log LEDGER", Short: "List what the provider and its staff did, newest first", Args: oneLedger, GroupID: GroupProvider}
	cmd.Flags().UintVar(&limit, "limit", 20, "the most entries to list; 0 for all")
	return s.provider(cmd, func(wallet *client.Client, args []string) (err error) {
		entries, limit := []client.AuditEntry{}, cmp.Or(limit, math.MaxUint)
		for page, more := (client.AuditPage{}), true; more && uint(len(entries)) < limit; more = page.Before != 0 {
			if page, err = wallet.Audit(s.ctx, page.Before); err != nil {
				return err
			}
			entries = append(entries, page.Entries...)
		}
		entries = entries[:min(limit, uint(len(entries)))]
		return s.answer(entries, func() {
			var rows [][]string
			for _, e := range entries {
				amount := ""
				if e.Amount != 0 {
					amount = s.money.format(args[0], e.Amount)
				}
				rows = append(rows, []string{moment(e.Time), printable(e.By), printable(e.Action), printable(e.Subject), amount, memoOf(e.Text)})
			}
			s.table("llllrl", []string{"when", "by", "action", "subject", "amount", "text"}, rows)
		})
	})
}
