package cli

import (
	"github.com/spf13/cobra"

	"example.com/relay/client"
)

func lostPostingsCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "lost LEDGER", Short: "List the core's postings whose payments a restore of the ledger has lost", Args: cobra.ExactArgs(1)}
	return s.provider(cmd, func(wallet *client.Client, _ []string) error {
		list, err := wallet.LostPostings(s.ctx)
		if err != nil {
			return err
		}
		return s.answer(list, func() {
			if len(list) == 0 {
				s.say("There are no lost postings to settle.")
			}
			for _, p := range list {
				from, to := p.Account, p.Counterparty
				if p.Incoming {
					from, to = to, from
				}
				s.say("%s\n  %s: %d smallest units from %s to %s, %q", bold.of(printable(p.ID)), p.Remedy, p.Amount, printable(from), printable(to), p.Memo)
			}
		})
	})
}

func settlePostingsCommand() *cobra.Command {
	var s session
	var dismiss bool
	cmd := &cobra.Command{
		Use: "settle LEDGER ID...", Short: "Make the core and the ledger agree on some lost postings", Args: cobra.MinimumNArgs(2),
		Long: `Apply the remedy that "relay bank lost" shows for each posting. It is safe to repeat.

  put_back  makes the payment whole on the ledger, and charges its sender.
  carry     leaves the customer's posting, at the cost or gain of the bank's own money.
  reverse   takes the posting back, so that a repeat pays once.`,
	}
	cmd.Flags().BoolVar(&dismiss, "dismiss", false, "close them and move nothing, as for those that were corrected by hand")
	return s.provider(cmd, func(wallet *client.Client, args []string) error {
		found, err := wallet.SettlePostings(s.ctx, client.Settlement{IDs: args[1:], Dismiss: dismiss})
		if err != nil {
			return err
		}
		return s.answer(map[string]int{"closed": found}, func() { s.say("Closed %d, and %d were not on the list.", found, len(args)-1-found) })
	})
}
