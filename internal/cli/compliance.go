package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/protocol"
)

// listFlags are how a command is given a list.
type listFlags struct {
	client.List
	all, none bool
}

func (f *listFlags) addTo(cmd *cobra.Command, what string) {
	cmd.Flags().StringSliceVar(&f.Allow, "allow", nil, "allow only these `"+what+"`")
	cmd.Flags().StringSliceVar(&f.Refuse, "refuse", nil, "allow all but these `"+what+"`")
	cmd.Flags().BoolVar(&f.all, "all", false, "allow all")
	cmd.Flags().BoolVar(&f.none, "none", false, "allow none")
	cmd.MarkFlagsMutuallyExclusive("allow", "refuse", "all", "none")
}

// given is false if the command is only to show the list.
func (f *listFlags) given() (_ client.List, given bool) {
	if f.none {
		return client.List{Allow: []string{}}, true
	}
	return f.List, f.all || f.Allow != nil || f.Refuse != nil
}

func counterpartiesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "counterparties", Short: "Choose the connectors and the ledgers through which payments may go", GroupID: GroupProvider}
	cmd.AddCommand(
		counterpartyListCommand("connectors", "connectors", "Show or replace the list of connectors", (*client.Client).SetConnectors),
		counterpartyListCommand("transit", "ledgers", "Show or replace the list of ledgers that a payment may cross on its way", (*client.Client).SetTransit),
	)
	return cmd
}

func counterpartyListCommand(name, what, short string, set func(*client.Client, context.Context, client.List) (client.Counterparties, error)) *cobra.Command {
	var s session
	var flags listFlags
	cmd := &cobra.Command{Use: name + " LEDGER", Short: short, Args: oneLedger}
	flags.addTo(cmd, what)
	return s.provider(cmd, func(wallet *client.Client, _ []string) (err error) {
		var lists client.Counterparties
		if list, given := flags.given(); given {
			lists, err = set(wallet, s.ctx, list)
		} else {
			lists, err = wallet.Counterparties(s.ctx)
		}
		if err != nil {
			return err
		}
		return s.answer(lists, func() { s.say("Connectors: %s.\nLedgers in transit: %s.", lists.Connectors, lists.Transit) })
	})
}

func deskWalletsCommand() *cobra.Command {
	var s session
	var flags listFlags
	cmd := &cobra.Command{
		Use: "wallets CONFIG|CONNECTOR", Short: "Show or replace the list of wallets whose payments it carries", Args: cobra.ExactArgs(1),
		Example: "  relay desk wallets savanna/node.toml --allow kenya/wallet,japan/wallet",
	}
	flags.addTo(cmd, "wallets")
	return s.atDesk(cmd, func(desk *client.Desk, _ []string) (err error) {
		list, given := flags.given()
		if given {
			list, err = desk.SetWallets(s.ctx, list)
		} else {
			list, err = desk.Wallets(s.ctx)
		}
		if err != nil {
			return err
		}
		return s.answer(list, func() {
			s.say("Wallets served: %s.", list)
			if c, err := s.connectorConfig(cmd.Flags().Arg(0)); given && err == nil && c.Partnered() {
				s.say("%s Its other node keeps a list of its own: give that the same.", yellow.of("That is only on "+c.Machine()+"."))
			}
		})
	})
}

func travelRuleCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "travel-rule", Short: "Attach verified data about senders to their payments, and export those for a regulator", GroupID: GroupProvider}
	cmd.AddCommand(identifyCommand(), originatorCommand(), requireCommand(), transmittalsCommand())
	return cmd
}

func identifyCommand() *cobra.Command {
	var s session
	var remove bool
	cmd := &cobra.Command{
		Use: "identify ACCOUNT|LEDGER [FILE]", Short: "Save what you have verified about an account's holder, or about many", Args: cobra.RangeArgs(1, 2),
		Long: `Save what you have verified about an account's holder, or about many.

For an ACCOUNT, the FILE has a JSON object with a member "originator". For a LEDGER it has a line
for each account, like {"account": "kenya:amina", "parties": {"originator": {"name": "Amina Otieno"}}}.`,
	}
	cmd.Flags().BoolVar(&remove, "remove", false, "remove an account's data, in place of a FILE")
	restrict(cmd, "remove", "takes an ACCOUNT, and no FILE", func(args []string) bool { return len(args) == 1 && strings.Contains(args[0], ":") })
	return s.unhurried(s.provider(cmd, func(wallet *client.Client, args []string) (err error) {
		all := []client.Originator{{Account: args[0]}}
		switch {
		case remove:
		case len(args) == 1:
			return refusal(protocol.Malformed, "name the file that has the data, or give --remove")
		case strings.Contains(args[0], ":"):
			text, unread := readJSON(args[1])
			if all[0].Parties, err = client.Parties(text), unread; err == nil {
				err = checkOriginator(all[0])
			}
		default:
			all, err = readOriginators(args[1], args[0])
		}
		if err != nil {
			return err
		}
		saved := 0
		for some := range slices.Chunk(all, identifiedAtOnce) {
			if err := wallet.Identify(s.ctx, some...); err != nil && saved > 0 {
				return fmt.Errorf("%w (the first %d were saved, and it is safe to repeat the command)", err, saved)
			} else if err != nil {
				return err
			}
			saved += len(some)
		}
		return s.answer(map[string]int{"accounts": saved}, func() {
			s.say("%s the verified data of %s.", map[bool]string{false: "Saved", true: "Removed"}[remove], count(saved, "account", "accounts"))
		})
	}))
}

// identifiedAtOnce keeps a call within the bounds on a body's bytes and values.
const identifiedAtOnce = 64

func checkOriginator(one client.Originator) error {
	if _, bad := policy.TidyOriginator(string(one.Parties)); bad != nil {
		return bad
	}
	return nil
}

// readOriginators returns none if any is wrong.
func readOriginators(file, ledger string) (all []client.Originator, _ error) {
	text, err := config.ReadText(file)
	if err != nil {
		return nil, err
	}
	lines := map[string]int{}
	for i, line := range strings.Split(string(text), "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		var one client.Originator
		d := json.NewDecoder(strings.NewReader(line))
		d.DisallowUnknownFields()
		switch err = d.Decode(&one); {
		case err != nil, d.More():
			err = errors.New(`it must be one JSON object, with "account" and "parties"`)
		case !strings.HasPrefix(one.Account, ledger+":"):
			err = fmt.Errorf("%.80q is no address on %s", one.Account, ledger)
		case lines[one.Account] != 0:
			err = fmt.Errorf("%s is on line %d too", one.Account, lines[one.Account])
		default:
			err = checkOriginator(one)
		}
		if err != nil {
			return nil, refusal(protocol.Malformed, "nothing was saved, because of %s, line %d: %s", file, i+1, strings.TrimPrefix(err.Error(), "malformed: "))
		}
		all, lines[one.Account] = append(all, one), i+1
	}
	if len(all) == 0 {
		return nil, refusal(protocol.Malformed, "%s has no accounts", file)
	}
	return all, nil
}

func originatorCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "show ACCOUNT", Short: "Print what you have verified about an account's holder", Args: cobra.ExactArgs(1)}
	return s.provider(cmd, func(wallet *client.Client, args []string) error {
		one, err := wallet.Originator(s.ctx, args[0])
		if err != nil {
			return err
		}
		return s.answer(one, func() { s.say("%s", printable(string(one.Parties))) })
	})
}

func requireCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "require LEDGER [on|off]", Short: "Show or choose whether an account can pay only if it has verified data", Args: cobra.RangeArgs(1, 2)}
	return s.provider(cmd, func(wallet *client.Client, args []string) (err error) {
		var rule client.TravelRule
		switch {
		case strings.Contains(args[0], ":"), len(args) == 2 && args[1] != "on" && args[1] != "off":
			return refusal(protocol.Malformed, "name the ledger alone, and then on or off")
		case len(args) == 2:
			rule.Required = args[1] == "on"
			err = wallet.SetTravelRule(s.ctx, rule)
		default:
			rule, err = wallet.TravelRule(s.ctx)
		}
		if err != nil {
			return err
		}
		return s.answer(rule, func() {
			s.say("An account with no verified data %s pay.", map[bool]string{false: "can", true: "cannot"}[rule.Required])
		})
	})
}

func transmittalsCommand() *cobra.Command {
	var s session
	var from, until time.Time
	cmd := &cobra.Command{Use: "export LEDGER", Short: "Print each payment of a period as CSV, with its parties, amounts and route", Args: oneLedger}
	periodFlags(cmd, &from, &until)
	s.provider(cmd, func(wallet *client.Client, _ []string) error {
		return s.showCSV(func(to io.Writer) error { return wallet.TravelRuleExport(s.ctx, from, until, to) })
	})
	printsCSV(cmd)
	return s.unhurried(cmd)
}
