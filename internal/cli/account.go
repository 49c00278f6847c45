package cli

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/protocol"
)

func balanceCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "balance ACCOUNT", Short: "Show an account's money", Args: cobra.ExactArgs(1)}
	return s.customer(cmd, func(args []string) error {
		wallet, err := s.wallet(args[0])
		if err != nil {
			return err
		}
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
	cmd := &cobra.Command{Use: "history ACCOUNT", Short: "List an account's payments, newest first", Args: cobra.ExactArgs(1)}
	cmd.Flags().UintVar(&limit, "limit", 20, "the most payments to list")
	return s.customer(cmd, func(args []string) error {
		wallet, err := s.wallet(args[0])
		if err != nil {
			return err
		}
		payments := []client.Payment{}
		for before, more := uint64(0), true; more && uint(len(payments)) < limit; {
			page, err := wallet.History(s.ctx, args[0], before)
			if err != nil {
				return err
			}
			for _, e := range page.Events {
				payments = append(payments, e.Payment)
			}
			before, more = page.Before, page.Before != 0
		}
		payments = payments[:min(limit, uint(len(payments)))]
		return s.answer(payments, func() { s.printHistory(args[0], payments) })
	})
}

func (s *session) printHistory(account string, payments []client.Payment) {
	if len(payments) == 0 {
		s.say("%s has no payments yet.", account)
		return
	}
	var rows [][]string
	for _, p := range payments {
		who, change := "to "+p.Receiver, "-"+s.money.format(account, p.Cost)
		if p.Incoming {
			who, change = "from "+p.Sender, "+"+s.money.format(account, p.Amount)
		}
		if p.State != client.Paid {
			change = ""
		}
		rows = append(rows, []string{p.Updated.Local().Format(time.DateTime), stateOf(p.State), who,
			s.money.format(p.Receiver, p.Amount), change, string(p.Mode), p.Key, memoOf(p.Memo)})
	}
	s.table("lllrrlll", []string{"when", "state", "who", "amount", "change", "mode", "key", "memo"}, rows)
}

func statementCommand() *cobra.Command {
	var s session
	var from, until time.Time
	cmd := &cobra.Command{Use: "statement ACCOUNT", Short: "Print an account's payments as CSV, oldest first", Args: cobra.ExactArgs(1)}
	layouts := []string{time.DateOnly, time.RFC3339}
	cmd.Flags().TimeVar(&from, "from", time.Time{}, layouts, "start with this `day` in UTC, such as 2027-01-01")
	cmd.Flags().TimeVar(&until, "until", time.Time{}, layouts, "stop before this `day`")
	s.customer(cmd, func(args []string) error {
		wallet, err := s.wallet(args[0])
		if err != nil {
			return err
		}
		return wallet.Statement(s.ctx, args[0], from, until, s.out)
	})
	cmd.Flag("json").Hidden = true
	return cmd
}

// shortID is how many digits of an offer's ID are shown. Any unique start will do.
const shortID = 12

func (s *session) offers(account string) (*client.Client, []client.Payment, error) {
	wallet, err := s.wallet(account)
	if err != nil {
		return nil, nil, err
	}
	offers, err := wallet.Offers(s.ctx)
	offers = slices.DeleteFunc(append([]client.Payment{}, offers...), func(p client.Payment) bool { return p.Receiver != account })
	slices.SortFunc(offers, func(a, b client.Payment) int { return cmp.Or(a.Deadline.Compare(b.Deadline), cmp.Compare(a.ID, b.ID)) })
	return wallet, offers, err
}

func offersCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "offers ACCOUNT", Short: "List the incoming payments that await an answer", Args: cobra.ExactArgs(1)}
	return s.customer(cmd, func(args []string) error {
		_, offers, err := s.offers(args[0])
		if err != nil {
			return err
		}
		return s.answer(offers, func() {
			if len(offers) == 0 {
				s.say("Nothing is waiting for %s.", args[0])
				return
			}
			var rows [][]string
			for _, p := range offers {
				rows = append(rows, []string{p.ID[:min(shortID, len(p.ID))], p.Sender, s.money.format(p.Receiver, p.Amount),
					string(p.Mode), brief(max(time.Until(p.Deadline), 0)), memoOf(p.Memo)})
			}
			s.table("llrlrl", []string{"offer", "from", "amount", "mode", "time left", "memo"}, rows)
			s.say("To take the first: %s", s.pasteable("accept", args[0], rows[0][0]))
		})
	})
}

func acceptCommand() *cobra.Command { return answerCommand("accept", "Sign for an incoming payment") }
func declineCommand() *cobra.Command {
	return answerCommand("decline", "Send an incoming payment back")
}

func answerCommand(verb, short string) *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: verb + " ACCOUNT OFFER", Short: short, Args: cobra.ExactArgs(2)}
	return s.customer(cmd, func(args []string) error {
		wallet, offers, err := s.offers(args[0])
		if err != nil {
			return err
		}
		offers = slices.DeleteFunc(offers, func(p client.Payment) bool { return !strings.HasPrefix(p.ID, args[1]) })
		if len(offers) != 1 {
			return refusal(protocol.NotFound, "%s has %d open offers that start with %s, not one", args[0], len(offers), args[1])
		}
		p, err := s.answerOffer(wallet, offers[0], verb == "accept")
		if err != nil {
			return err
		}
		err = s.answer(p, func() {
			s.say("%s from %s: %s.", bold.of(s.money.format(p.Receiver, p.Amount)), p.Sender, stateOf(p.State))
		})
		if err == nil && (p.State == client.Paid) != (verb == "accept") {
			return &ExitError{Status: 1}
		}
		return err
	})
}

// answerOffer waits for the outcome, because a signature can come too late.
func (s *session) answerOffer(wallet *client.Client, offer client.Payment, accept bool) (client.Payment, error) {
	events, err := wallet.Events(s.ctx, client.Now)
	if err != nil {
		return offer, err
	}
	defer events.Close()
	if accept {
		err = wallet.Accept(s.ctx, offer.ID)
	} else {
		err = wallet.Decline(s.ctx, offer.ID)
	}
	for err == nil {
		var e client.Event
		if e, err = events.Next(); e.Payment.ID == offer.ID && e.Payment.Incoming && e.Payment.State.Final() {
			return e.Payment, nil
		}
	}
	return offer, err
}

func autoAcceptCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{
		Use: "auto-accept ACCOUNT on|off", Short: "Choose whether to take incoming payments without asking",
		Args: cobra.ExactArgs(2),
	}
	return s.customer(cmd, func(args []string) error {
		if args[1] != "on" && args[1] != "off" {
			return refusal(protocol.Malformed, "say on or off, not %q", args[1])
		}
		wallet, err := s.wallet(args[0])
		if err == nil {
			err = wallet.SetAutoAccept(s.ctx, args[0], args[1] == "on")
		}
		if err != nil {
			return err
		}
		return s.answer(map[string]bool{"auto_accept": args[1] == "on"}, func() { s.say("Auto-accept is %s for %s.", args[1], args[0]) })
	})
}
