package cli

import (
	"cmp"
	"encoding/json"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// readJSON reads a file that has one JSON value.
func readJSON(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, err = config.Text(text)
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, new(json.RawMessage)); err != nil {
		return nil, refusal(protocol.Malformed, "%s is not JSON: %v", path, err)
	}
	return text, nil
}

func returnCommand() *cobra.Command {
	var s session
	var flags orderFlags
	var paying payFlags
	cmd := &cobra.Command{
		Use: "return ACCOUNT PAYMENT [AMOUNT]", Short: "Send back a payment that an account has received, or part of it",
		Long: `Send back a payment that an account has received, or part of it. PAYMENT is its id, as "relay history --ids" shows.
AMOUNT is what the account gives up, in its own asset. The first sender gets what that buys now.`,
	}
	flags.addTo(cmd)
	paying.addTo(cmd)
	cmd.Args = cobra.MinimumNArgs(2)
	for _, name := range []string{"send", "max-cost"} {
		cmd.Flag(name).Hidden = true
		forbid(cmd, name, "is not for a return, whose AMOUNT is exactly what the account gives up")
	}
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		original, err := wallet.Received(s.ctx, args[0], args[1])
		if err != nil {
			return err
		}
		if original.Sender == "" {
			return &client.Error{Code: "no_original", Message: "the wallet has lost the key that could read who sent this payment, so it cannot be returned"}
		}
		flags.send = strings.Join(args[2:], " ")
		o, err := s.order([]string{args[0], original.Sender}, flags)
		if err != nil {
			return err
		}
		o.Send, o.Returns = cmp.Or(o.Send, original.Amount), original.ID
		return s.pay(wallet, o, paying)
	})
}

func checkNameCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "check-name SENDER RECEIVER NAME", Short: "Ask a receiver's provider whether the account is in that name", Args: cobra.MinimumNArgs(3)}
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		answer, err := wallet.CheckName(s.ctx, client.NameCheck{Sender: args[0], Receiver: args[1], Name: strings.Join(args[2:], " ")})
		if err != nil {
			return err
		}
		err = s.answer(answer, func() {
			s.say(map[string]string{
				"match":       green.of("Match.") + " %s is in that name.",
				"close_match": yellow.of("Close match.") + " The name of %s is almost that: ask the receiver how it is written.",
				"no_match":    red.of("No match.") + " %s is in another name, or does not exist.",
				"no_name":     yellow.of("Not checked.") + " The provider of %s has no name for it.",
			}[answer.Result], args[1])
		})
		if err == nil && answer.Result != "match" {
			return &ExitError{Status: 1}
		}
		return err
	})
}

func partiesCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{
		Use: "parties {SENDER KEY | RECEIVER PAYMENT}", Short: "Print the party data of a payment that a customer has sent or received",
		Args: cobra.ExactArgs(2), GroupID: GroupProvider,
	}
	from := cmd.Flags().Time("from", time.Time{}, []string{time.DateOnly, time.RFC3339}, "search the ledger's archive for a received payment from this `day` in UTC")
	return s.provider(cmd, func(wallet *client.Client, args []string) error {
		parties, err := wallet.SentParties(s.ctx, args[0], args[1])
		if refused(err, protocol.NotFound) && new(protocol.PaymentID).UnmarshalText([]byte(args[1])) == nil {
			parties, err = wallet.ReceivedParties(s.ctx, args[0], args[1], *from)
		}
		if err != nil {
			return err
		}
		return s.printJSON(parties)
	})
}

func feesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "fees", Short: "List and set what customers are charged for a payment", GroupID: GroupProvider}
	cmd.AddCommand(listFeesCommand(), setFeeCommand())
	return cmd
}

func listFeesCommand() *cobra.Command {
	var s session
	return s.provider(&cobra.Command{Use: "list LEDGER", Short: "List them", Args: oneLedger}, func(wallet *client.Client, args []string) error {
		all, err := wallet.Tariffs(s.ctx)
		if err != nil {
			return err
		}
		return s.printTariffs(args[0], all)
	})
}

func (s *session) printTariffs(ledger string, all []client.Tariff) error {
	return s.answer(all, func() {
		var rows [][]string
		for _, t := range all {
			most := ""
			if t.Most != 0 {
				most = s.money.format(ledger, t.Most)
			}
			rows = append(rows, []string{cmp.Or(t.To, "any other ledger"), s.money.format(ledger, t.Fixed), client.Decimal(t.BasisPoints, 2) + "%", most})
		}
		if len(all) == 0 {
			s.say("Payments from %s have no fee.", ledger)
		} else {
			s.table("lrrr", []string{"to", "fixed", "plus", "at most"}, rows)
		}
	})
}

func setFeeCommand() *cobra.Command {
	var s session
	var to, fixed, percent, most string
	var remove bool
	cmd := &cobra.Command{
		Use: "set LEDGER", Short: "Replace the fee for payments to one ledger, or to all the others", Args: oneLedger,
		Example: "  relay fees set kenya --fixed 50 --percent 1.5 --most 500\n  relay fees set kenya --to kenya --fixed 0",
	}
	cmd.Flags().StringVar(&to, "to", "", "the receiver's `ledger` (default: any that has no fee of its own)")
	cmd.Flags().StringVar(&fixed, "fixed", "", "an `amount` for each payment")
	cmd.Flags().StringVar(&percent, "percent", "", "a `share` of the rest of its cost, with at most two decimals")
	cmd.Flags().StringVar(&most, "most", "", "a cap on the two together, as an `amount`")
	cmd.Flags().BoolVar(&remove, "remove", false, "take this fee off the list")
	cmd.MarkFlagsOneRequired("fixed", "percent", "remove")
	restrict(cmd, "most", "must be more than 0: for no fee, give --fixed 0", func([]string) bool { return strings.Trim(most, "0.") != "" })
	for _, part := range []string{"fixed", "percent", "most"} {
		cmd.MarkFlagsMutuallyExclusive(part, "remove")
	}
	return s.provider(cmd, func(wallet *client.Client, args []string) error {
		money, err := s.money.of(args[0])
		orZero := func(c currency, text string) int64 {
			if strings.Trim(text, "0.") == "" {
				return 0
			}
			n, bad := c.parse(text)
			err = cmp.Or(err, bad)
			return n
		}
		share := orZero(currency{ID: "--percent", Asset: "percent", Scale: 2}, strings.TrimSuffix(percent, "%"))
		t := client.Tariff{To: to, Fixed: orZero(money, fixed), BasisPoints: share, Most: orZero(money, most)}
		var all []client.Tariff
		if err == nil && remove {
			all, err = wallet.RemoveTariff(s.ctx, to)
		} else if err == nil {
			all, err = wallet.SetTariff(s.ctx, t)
		}
		if err != nil {
			return err
		}
		return s.printTariffs(args[0], all)
	})
}
