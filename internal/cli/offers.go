package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// shortID is how many digits of an offer's ID are shown. Any unique start will do.
const shortID = 12

// offers lists the open ones to an account whose IDs start with a prefix, the most urgent first.
func (s *session) offers(wallet *client.Client, account, prefix string) ([]client.Payment, error) {
	offers, err := wallet.OffersTo(s.ctx, account)
	offers = slices.DeleteFunc(offers, func(p client.Payment) bool { return p.Receiver != account || !strings.HasPrefix(p.ID, prefix) })
	slices.SortFunc(offers, func(a, b client.Payment) int { return cmp.Or(a.Deadline.Compare(b.Deadline), cmp.Compare(a.ID, b.ID)) })
	if err == nil && len(offers) == 0 {
		_, err = wallet.Account(s.ctx, account) // The list is also empty if this token cannot see the account.
	}
	return offers, err
}

func offersCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "offers ACCOUNT", Short: "List the incoming payments that await an answer", Args: cobra.ExactArgs(1)}
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		offers, err := s.offers(wallet, args[0], "")
		if err != nil {
			return err
		}
		return s.answer(offers, func() { s.printOffers(args[0], offers) })
	})
}

func (s *session) printOffers(account string, offers []client.Payment) {
	if len(offers) == 0 {
		s.say("Nothing is waiting for %s.", account)
		return
	}
	var rows [][]string
	for _, p := range offers {
		rows = append(rows, []string{p.ID[:min(shortID, len(p.ID))], p.Sender, s.money.format(p.Receiver, p.Amount),
			string(p.Mode), brief(time.Until(p.Deadline)), memoOf(p.Memo)})
	}
	s.table("llrlrl", []string{"offer", "from", "amount", "mode", "time left", "memo"}, rows)
	s.say("To take the first: %s", s.pasteable("accept", account, rows[0][0]))
}

func acceptCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "accept ACCOUNT OFFER", Short: "Sign for an incoming payment"}
	return answerCommand(cmd, (*client.Client).Accept, client.Paid)
}

func declineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "decline ACCOUNT OFFER", Short: "Send an incoming payment back"}
	return answerCommand(cmd, (*client.Client).Decline, client.Refunded)
}

// An offerAnswer is Accept or Decline.
type offerAnswer func(wallet *client.Client, ctx context.Context, id string) error

func answerCommand(cmd *cobra.Command, answer offerAnswer, want client.State) *cobra.Command {
	var s session
	cmd.Args = cobra.ExactArgs(2)
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		offers, err := s.offers(wallet, args[0], args[1])
		if err != nil {
			return err
		}
		if len(offers) != 1 {
			return refusal(protocol.NotFound, "%s has %d open offers that start with %s, not one", args[0], len(offers), args[1])
		}
		p, err := s.answerOffer(wallet, offers[0], answer)
		if err != nil {
			return err
		}
		err = s.answer(p, func() {
			s.say("%s from %s: %s.", bold.of(s.money.format(p.Receiver, p.Amount)), p.Sender, stateOf(p.State))
		})
		if err == nil && p.State != want {
			return &ExitError{Status: 1}
		}
		return err
	})
}

// answerOffer waits for the outcome, because a signature can come too late.
func (s *session) answerOffer(wallet *client.Client, offer client.Payment, answer offerAnswer) (client.Payment, error) {
	events, err := wallet.Events(s.ctx, client.Now)
	if err != nil {
		return offer, err
	}
	defer events.Close()
	err = answer(wallet, s.ctx, offer.ID)
	if err != nil && client.ClassOf(err) != client.Unknown {
		return offer, err
	}
	for err == nil {
		var e client.Event
		if e, err = events.Next(); err == nil && e.Payment.ID == offer.ID && e.Payment.Incoming && e.Payment.State.Final() {
			return e.Payment, nil
		}
	}
	return offer, refusal(protocol.Unavailable, "%s\nThe wallet may have sent the answer, and the offer may still be paid. The account's history will show it, as %s.",
		strings.TrimPrefix(err.Error(), string(protocol.Unavailable)+": "), offer.ID)
}

func autoAcceptCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{
		Use: "auto-accept ACCOUNT on|off", Short: "Choose whether to take incoming payments without asking",
		Args: cobra.ExactArgs(2),
	}
	return s.account(cmd, func(wallet *client.Client, args []string) error {
		on := args[1] == "on"
		if !on && args[1] != "off" {
			return refusal(protocol.Malformed, "say on or off, not %q", args[1])
		}
		if err := wallet.SetAutoAccept(s.ctx, args[0], on); err != nil {
			return err
		}
		return s.answer(map[string]bool{"auto_accept": on}, func() { s.say("Auto-accept is %s for %s.", args[1], args[0]) })
	})
}
