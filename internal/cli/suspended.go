package cli

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// suspendedAt reaches the wallet of an account or of a whole ledger, and lists what is suspended there.
func (s *session) suspendedAt(where string) (*client.Client, []client.Suspended, error) {
	account, reach := where, s.wallet
	if !strings.Contains(where, ":") {
		account, reach = "", s.walletOf
	}
	wallet, err := reach(where)
	if err != nil {
		return nil, nil, err
	}
	list, err := wallet.Suspended(s.ctx, account)
	return wallet, list, err
}

func suspendedCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{
		Use: "suspended ACCOUNT|LEDGER", Short: "List what waits to be confirmed after a restore of the ledger or a theft of the wallet's key", Args: cobra.ExactArgs(1),
		Long: "After a ledger is restored, its wallet halts money (\"freezes\"). It suspends auto-accept, and each Open Payments\ngrant, key and open bill, since they " +
			"may have been ended in what was lost.\nA theft of the wallet's key suspends what the thief could have written. What it deleted cannot be listed.\nThis lists them, for one account or for all. \"relay confirm\" puts them back in force.",
	}
	return s.customer(cmd, func(args []string) error {
		_, list, err := s.suspendedAt(args[0])
		if err != nil {
			return err
		}
		return s.answer(list, func() {
			if len(list) == 0 {
				s.say("Nothing is suspended at %s.", args[0])
			}
			for _, item := range list {
				s.say("%s\n  %s: %s", bold.of(printable(item.ID)), cmp.Or(item.Account, "all accounts"), printable(item.Description))
			}
		})
	})
}

func confirmCommand() *cobra.Command {
	var s session
	var all bool
	cmd := &cobra.Command{
		Use: "confirm ACCOUNT|LEDGER {ID... | --all}", Short: "Put what a restore or a theft has suspended back in force",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 || all == (len(args) > 1) {
				return errors.New("name an account or a ledger, and then either IDs from \"relay suspended\" or --all")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "confirm all that is suspended there, even what was revoked or closed in the lost time")
	return s.customer(cmd, func(args []string) error {
		wallet, list, err := s.suspendedAt(args[0])
		if err != nil {
			return err
		}
		ids := args[1:]
		for i := 0; all && i < len(list); i++ {
			ids = append(ids, list[i].ID)
		}
		account := ""
		if strings.Contains(args[0], ":") {
			account = args[0]
		}
		found, err := wallet.ConfirmAt(s.ctx, account, ids...)
		if err == nil && found < len(ids) && !all {
			err = refusal(protocol.NotFound, "%d of those are confirmed, and %d do not exist or have ended", found, len(ids)-found)
		}
		if err != nil {
			return err
		}
		return s.answer(map[string]int{"confirmed": found}, func() { s.say("Confirmed %d.", found) })
	})
}
