package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/migrate/drain"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/wallet/api"
)

// A Runner runs one kind of node until its context ends.
type Runner = func(context.Context, *config.Node, node.World) error

// Runners has the usual way to run each kind of node.
var Runners = map[config.Role]Runner{
	config.Replica: ledger.Run, config.Notary: notary.Run, config.Connector: connector.Run, config.Wallet: api.Run,
}

// Now is the clock by which an upgrade judges what is under way.
var Now = time.Now

func nodeCommands() []*cobra.Command {
	var words ledger.Options
	withWords := func(ctx context.Context, c *config.Node, w node.World) error { return ledger.RunWith(words)(ctx, c, w) }
	return []*cobra.Command{
		withLedgerCommands(nodeCommand(config.Replica, "Run one replica of a ledger", variant{
			// Vouching brings a ledger back while one replica stays down; how much sooner was not measured. It is off because a false
			// word, as for a disk from a backup, can lose confirmed transfers. Give it for one start, when you know the disk's
			// history. See journal/restart-rule.md.
			Flag: "vouch", Role: config.Replica, Run: withWords, Word: &words.Vouched,
			Usage: "give your word that this disk has all that it ever synced, so that it may rejoin while another replica is down",
		}, variant{
			// It is off because old machines that are only cut off go on as a second ledger. See journal/bound-disks.md.
			Flag: "old-machines-off", Role: config.Replica, Run: withWords, Word: &words.OldMachinesOff,
			Usage: "give your word that the machines which were replaced are off for good, so that this disk may join though it is new or has moved",
		}, variant{
			// It is off because a false word gives the ledger a wrong time. See journal/bugs/243-lone-start-ahead.md.
			Flag: "clock-is-right", Role: config.Replica, Run: withWords, Word: &words.ClockIsRight,
			Usage: "give your word that a lone replica's clock is right, whatever other clocks or its log say",
		})),
		withNotaryCommands(nodeCommand(config.Notary, "Run a notary", variant{
			// It is off because a false word makes a notary ready while it has forgotten a seat. Give it for one start, in a
			// network with fewer than three notaries. See journal/may-stop.md.
			Flag: "directory-is-current", Role: config.Notary, Run: notary.RunOnCurrentDirectory,
			Usage: "give your word that the directory file lists every notary, so that a new data folder need not wait for others to confirm it",
		})),
		nodeCommand(config.Connector, "Run a connector", variant{
			// A standby claims while its connector is down; in one attack it did so in 64 ms. This is off because the process then
			// forwards nothing. Turn it on for a second process, with a watcher's key, on another machine. See journal/claims-under-
			// dust.md.
			Flag: "standby", Role: config.Client, Run: connector.RunStandby,
			Usage: "only claim for a connector, with a key that cannot spend",
		}),
		nodeCommand(config.Wallet, "Run a wallet, and its public API"),
	}
}

// A variant is another way to run a node, which a flag chooses.
type variant struct {
	Flag, Usage string
	Role        config.Role
	Run         Runner
	Word        *bool // If not nil, the flag sets this, and may be given with others.
}

// nodeCommand returns the command that runs one kind of node, in the real world and no other.
func nodeCommand(role config.Role, short string, variants ...variant) *cobra.Command {
	run, anyway := Runners[role], false
	cmd := &cobra.Command{
		Use: string(role) + " CONFIG", Short: short, GroupID: GroupNodes, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, v := range variants {
				if chosen, _ := cmd.Flags().GetBool(v.Flag); chosen {
					role, run = v.Role, v.Run
				}
			}
			load := func() (*config.Node, error) {
				paceCollector(role == config.Connector || role == config.Client)
				c, err := config.Load(args[0])
				if err == nil && c.Self().Role != role {
					return nil, fmt.Errorf("%s: the directory lists %s as a %s, and this command is for a %s",
						args[0], c.Name, c.Self().Role, role)
				}
				if err == nil {
					err = drain.BeforeStart(c, Now(), anyway)
				}
				return c, err
			}
			dropOtherCommands(cmd)
			cmd.SetErr(admin.LastWords{})
			return admin.Serve(cmd.Context(), load, run)
		},
	}
	if role == config.Replica {
		// It saves the wait for the last universal payment's expiry. It is off because a connector loses each payment that it cannot
		// claim in time. Give it once every connector has been drained, or to finish an upgrade that has begun. See journal/one-version.md.
		cmd.Flags().BoolVar(&anyway, drain.Flag, false, "upgrade an earlier release's data folder though universal payments may be under way")
	}
	var flags []string
	for _, v := range variants {
		if v.Word != nil {
			cmd.Flags().BoolVar(v.Word, v.Flag, false, v.Usage)
			continue
		}
		cmd.Flags().Bool(v.Flag, false, v.Usage)
		flags = append(flags, v.Flag)
	}
	cmd.MarkFlagsMutuallyExclusive(flags...)
	return cmd
}

// checkStart makes the checks of a start that come after loading.
func checkStart(c *config.Node) error {
	err := errors.Join(c.CheckLedgers(), c.CheckPrices(prices.LastRates(vfs.Default, c)), c.CheckSecrets(), admin.CheckData(c.Resolve(c.Data)), checkListen(c, c.Listen))
	if c.Admin != nil {
		err = errors.Join(err, checkListen(c, c.Admin.Listen))
	}
	if c.Wallet != nil {
		err = errors.Join(err, checkListen(c, c.Wallet.Listen))
	}
	if err == nil && c.Self().Role == config.Replica {
		if err := ledger.Check(c, node.Real().Disk); err != nil {
			return err
		}
		return drain.Check(c, Now())
	}
	if err == nil && c.Self().Role == config.Notary {
		return notary.Check(c, node.Real().Disk)
	}
	return err
}

// checkListen tries an address with another port, since the node may be running.
func checkListen(c *config.Node, address string) error {
	if address == "" {
		return nil
	}
	host, _, _ := net.SplitHostPort(address) // Loading has checked it.
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return fmt.Errorf("%s: this machine cannot listen at %s: %w", c.Path, address, errors.Unwrap(err))
	}
	return listener.Close()
}

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check CONFIG...", Short: "Check a node's configuration, key and directory, before it starts or reloads", GroupID: GroupFirms,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (problems error) {
			for _, path := range paths {
				if config.IsGateway(path) {
					problems = errors.Join(problems, checkGateway(cmd, path))
					continue
				}
				c, err := config.Load(path)
				if err == nil {
					err = checkStart(c)
				}
				problems = errors.Join(problems, err)
				if err != nil {
					continue
				}
				for _, warning := range c.Warnings() {
					fmt.Fprintln(cmd.OutOrStdout(), "warning:", warning)
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%s: ok\n", c.Name)
			}
			return problems
		},
	}
}
