// Package cli is the relay command: its arguments, and what it prints.
package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/link"
	"example.com/relay/internal/local"
	"example.com/relay/internal/migrate"
	"example.com/relay/protocol"
)

// Groups of commands, as the help lists them.
const (
	GroupNetwork  = "network"
	GroupPayments = "payments"
	GroupProvider = "provider"
	GroupOperator = "operator"
	GroupNodes    = "nodes"
	GroupFirms    = "firms"
)

// deposedStatus tells a supervisor not to restart a wallet, which would take over in its turn from the process that has replaced it.
const deposedStatus = 3

// ExitError is an error that chooses the exit status. Without one, a command
// that fails exits with 1, and one that was written wrongly with 2.
type ExitError struct {
	Status int
	Err    error // Nil if the command has already said what is wrong.
}

func (e *ExitError) Error() string { return fmt.Sprint(e.Err) }
func (e *ExitError) Unwrap() error { return e.Err }

// Main runs the command line, with some more commands, and returns the exit
// status. A command's context ends at the first Ctrl-C or SIGTERM.
func Main(more ...*cobra.Command) int {
	travelLight()
	local.DieWithParent()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the program at once.

	understood := false
	cmd, err := rootCommand(&understood, more...).ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if _, misused := errors.AsType[usageError](err); misused || !understood {
		fmt.Fprintf(os.Stderr, "relay: %v\nUsage: %s\nSee %s --help.\n", err, cmd.UseLine(), cmd.CommandPath())
		return 2
	}
	exit, ok := errors.AsType[*ExitError](err)
	if !ok {
		exit = &ExitError{1, err}
	}
	if errors.Is(err, protocol.Deposed) {
		exit.Status = deposedStatus
	}
	if exit.Err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "relay:", err)
	}
	return exit.Status
}

// Commands is the tree of commands, for the manual's reference.
func Commands() *cobra.Command { return rootCommand(new(bool)) }

// rootCommand sets understood once a command line has passed the checks that all commands share.
func rootCommand(understood *bool, more ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:           filepath.Base(os.Args[0]),
		Short:         "Payments across separate ledgers, through connectors that nobody has to trust",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, args []string) error {
			err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), refuseEmpty(cmd, args), refuseURLs(cmd, args))
			*understood = err == nil
			return err
		},
	}
	cobra.EnableCommandSorting = false
	root.AddGroup(
		&cobra.Group{ID: GroupNetwork, Title: "A network on this machine:"},
		&cobra.Group{ID: GroupPayments, Title: "For customers:"},
		&cobra.Group{ID: GroupProvider, Title: "For a wallet's provider:"},
		&cobra.Group{ID: GroupOperator, Title: "For a ledger's operator:"},
		&cobra.Group{ID: GroupFirms, Title: "For a firm with nodes of its own:"},
		&cobra.Group{ID: GroupNodes, Title: "One node:"},
	)
	root.AddCommand(demoCommand(), upCommand(), consoleCommand(), initCommand(), statusCommand())
	root.AddCommand(payCommand(), quoteCommand(), checkNameCommand(), returnCommand(), balanceCommand(), historyCommand(), findCommand(), statementCommand())
	root.AddCommand(offersCommand(), acceptCommand(), declineCommand(), autoAcceptCommand(), receiptCommand(), verifyCommand())
	root.AddCommand(suspendedCommand(), confirmCommand())
	root.AddCommand(accountsCommand(), depositCommand(), withdrawCommand(), feesCommand(), tokensCommand(), counterpartiesCommand(), travelRuleCommand(), partiesCommand(), exportCommand(), auditCommand(), bankCommand())
	root.AddCommand(openCommand(), issueCommand(), redeemCommand(), transferCommand(), bookCommand())
	root.AddCommand(keygenCommand(), keysCommand(), directoryCommand(), checkCommand(), adminCommand(), archiveCommand(), liquidityCommand(), deskCommand(), versionCommand())
	root.AddCommand(nodeCommands()...)
	root.AddCommand(gatewayCommand())
	root.AddCommand(more...)
	root.InitDefaultCompletionCmd()
	refuseUnknown(root)
	return root
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the versions of this program and of its formats", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "relay %s, built with %s\n", admin.Version(), runtime.Version())
			// A build from a tree with no history has no version, so only this tells two such apart.
			if self, err := os.Executable(); err == nil {
				if program, err := os.ReadFile(self); err == nil {
					fmt.Fprintf(out, "program: sha256 %x\n", sha256.Sum256(program))
				}
			}
			fmt.Fprintf(out, "links: %s\n", link.Version)
			fmt.Fprintf(out, "configuration and directory: format %d\n", config.Format)
			fmt.Fprintf(out, "data folders: format %d\n", migrate.Format)
		},
	}
}
