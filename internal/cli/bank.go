package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/bank/conform"
)

func bankCommand() *cobra.Command {
	var secretFile, account string
	var timeout time.Duration
	check := &cobra.Command{
		Use: "check URL", Short: "Check that a bank's core keeps the contract", Args: cobra.ExactArgs(1),
		Long: `Check that a bank's core keeps the contract.

It posts to the account, overdraws it by one unit, and then puts it back as it
was. So run it on a test system, with an account that nothing else is using.`,
		Example: "  relay bank check http://127.0.0.1:7900 --secret-file bank-secret --account 254700000001",
		RunE: func(cmd *cobra.Command, args []string) error {
			secret, err := config.ReadSecret(secretFile)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			core, stranger := banking.NewClient(args[0], secret), banking.NewClient(args[0], []byte(rand.Text()))
			out, broken := cmd.OutOrStdout(), 0
			for rule, err := range conform.Check(ctx, core, stranger, account) {
				if err == nil {
					fmt.Fprintln(out, "ok   ", rule)
					continue
				}
				broken++
				fmt.Fprintf(out, "FAIL  %s\n      %s\n", rule, printable(err.Error()))
			}
			if broken > 0 {
				return fmt.Errorf("the core breaks %d of the contract's rules", broken)
			}
			fmt.Fprintln(out, "The core keeps every rule that can be checked without crashing it.")
			return nil
		},
	}
	check.Flags().StringVar(&secretFile, "secret-file", "", "the `file` with the secret that the core shares with its wallet")
	check.Flags().StringVar(&account, "account", "", "the `number` of a test account in the core")
	check.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long the whole check may take")
	_, _ = check.MarkFlagRequired("secret-file"), check.MarkFlagRequired("account")
	cmd := &cobra.Command{Use: "bank", Short: "Work with a bank's own core", GroupID: GroupProvider}
	cmd.AddCommand(check)
	return cmd
}
