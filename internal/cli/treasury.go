package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

func deskTreasuryCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "treasury CONFIG|CONNECTOR", Short: "Show each account's money, and how many hours it will last", Args: cobra.ExactArgs(1)}
	return s.atDesk(cmd, func(desk *client.Desk, _ []string) error {
		all, err := desk.Positions(s.ctx)
		if err != nil {
			return err
		}
		return s.answer(all, func() {
			var rows [][]string
			for _, p := range all {
				lasts := "not draining"
				if p.Hours != nil {
					lasts = fmt.Sprintf("%.1f hours", *p.Hours)
				}
				if p.Hours != nil && *p.Hours < 1 {
					lasts = fmt.Sprintf("%.0f min", *p.Hours*60)
				}
				if p.Frozen {
					lasts = red.of("frozen")
				} else if p.Low {
					lasts = yellow.of(lasts + ", which is low")
				}
				rows = append(rows, []string{p.Ledger, s.money.format(p.Ledger, p.Money), s.money.format(p.Ledger, -p.Hourly), lasts, p.Treasury, printable(p.Trouble)})
			}
			s.table("lrrlll", []string{"ledger", "money", "change an hour", "lasts", "pay in at", ""}, rows)
		})
	})
}

func deskPaymentsCommand() *cobra.Command {
	var s session
	var limit uint
	cmd := &cobra.Command{Use: "payments CONFIG|CONNECTOR LEDGER", Short: "List what its treasury account has paid and been paid, with the references", Args: cobra.ExactArgs(2)}
	cmd.Flags().UintVar(&limit, "limit", 20, "the most payments to list; 0 for all")
	return s.atDesk(cmd, func(desk *client.Desk, args []string) error {
		payments, err := gather(cmd, limit, func(before uint64) (client.History, error) { return desk.Payments(s.ctx, args[0], before) })
		if err != nil {
			return err
		}
		return s.answer(payments, func() { s.printHistory(args[0], payments, false) })
	})
}

func deskPayCommand() *cobra.Command {
	var s session
	var p client.Payout
	var send, maxCost, minAmount string
	var dry bool
	cmd := &cobra.Command{
		Use: "pay CONFIG|CONNECTOR FROM TO [AMOUNT]", Short: "Pay anybody on any ledger out of the account on FROM, or rebalance by paying itself", Args: cobra.MinimumNArgs(3),
		Long: `Pay anybody on any ledger out of the connector's account on the ledger FROM, through other connectors.

AMOUNT is exactly what TO gets. Without --max-cost or --min-amount, the price may be 1% worse than its quote.
AMOUNT may then cost at most 10% more than at the connector's own price, and needs --max-cost if there is no such price.`,
		Example: "  relay desk pay savanna/node.toml kenya japan:savanna 2,000,000 --key rebalance-7 --reference 'deal 7'",
	}
	cmd.Flags().StringVar(&p.Key, "key", "", "a name for the payment: repeating it never pays twice (default: a new one)")
	cmd.Flags().StringVar(&p.Reference, "reference", "", "a `text` that both sides see")
	cmd.Flags().StringVar(&send, "send", "", "in place of AMOUNT, exactly the `amount` that the connector pays")
	cmd.Flags().StringVar(&maxCost, "max-cost", "", "with AMOUNT: the `most` that the connector pays")
	cmd.Flags().StringVar(&minAmount, "min-amount", "", "with --send: the `least` that TO gets")
	cmd.Flags().BoolVar(&dry, "dry-run", false, "only ask for a quote")
	cmd.MarkFlagsMutuallyExclusive("send", "max-cost")
	restrict(cmd, "send", "takes the place of AMOUNT", func(args []string) bool { return len(args) == 3 })
	restrict(cmd, "min-amount", "goes with --send", func([]string) bool { return send != "" })
	return s.unhurried(s.atDesk(cmd, func(desk *client.Desk, args []string) (err error) {
		amount := func(address, text string) (n int64) {
			if text != "" && err == nil {
				n, err = s.money.parse(address, text)
			}
			return n
		}
		p.Key, p.From, p.To = cmp.Or(p.Key, client.NewKey()), args[0], args[1]
		p.Amount, p.MaxCost, p.Send, p.MinAmount = amount(p.To, strings.Join(args[2:], " ")), amount(p.From, maxCost), amount(p.From, send), amount(p.To, minAmount)
		switch {
		case err != nil:
			return err
		case p.Amount|p.Send == 0:
			return refusal(protocol.Malformed, "give the AMOUNT that %s gets, or with --send what the connector pays", p.To)
		case dry:
			return s.quotePayout(desk, p)
		}
		return s.payOut(desk, p)
	}))
}

func (s *session) quotePayout(desk *client.Desk, p client.Payout) error {
	q, err := desk.Quote(s.ctx, p)
	if err != nil {
		return err
	}
	return s.answer(q, func() {
		s.printHops("its treasury account", q.Hops)
		s.say("%s would get %s for %s.", p.To, bold.of(s.money.format(p.To, q.Amount)), bold.of(s.money.format(p.From, q.Cost)))
	})
}

func (s *session) payOut(desk *client.Desk, p client.Payout) error {
	payment, err := desk.Pay(s.ctx, p)
	if err != nil {
		return keyed(p.Key, err)
	}
	if err := s.printPayment(payment); err != nil || payment.State == client.Paid {
		return err
	}
	if !payment.State.Final() {
		s.say("To see how it ends, repeat the command with --key %s.", p.Key)
	}
	return &ExitError{Status: 1}
}
