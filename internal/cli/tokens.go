package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

func tokensCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "tokens", Short: "Issue, list and revoke named tokens", GroupID: GroupProvider}
	cmd.AddCommand(issueTokenCommand(), listTokensCommand(), revokeTokenCommand())
	return cmd
}

func issueTokenCommand() *cobra.Command {
	var s session
	var scopes []string
	var expires string
	cmd := &cobra.Command{
		Use: "issue LEDGER|ACCOUNT NAME", Short: "Print a new token, for all accounts or for one. It is never shown again", Args: cobra.ExactArgs(2),
		Example: "  relay tokens issue kenya till-4 --scopes cash\n  relay tokens issue kenya:amina amina-phone --scopes read,pay,receive --expires 30d",
	}
	cmd.Flags().StringSliceVar(&scopes, "scopes", nil, "what it may do: read, pay, receive, accounts, freeze, cash, audit or comply")
	cmd.Flags().StringVar(&expires, "expires", "90d", "how long it lasts")
	_ = cmd.MarkFlagRequired("scopes")
	return s.provider(cmd, func(wallet *client.Client, args []string) error {
		var life config.Duration
		if life.UnmarshalText([]byte(expires)) != nil {
			return refusal(protocol.Malformed, "--expires is a time such as 30d or 12h, and not %q", expires)
		}
		asked := client.TokenRequest{Name: args[1], Expires: time.Now().Add(life.Duration)}
		if strings.Contains(args[0], ":") {
			asked.Account = args[0]
		}
		for _, scope := range scopes {
			asked.Scopes = append(asked.Scopes, client.Scope(strings.TrimSpace(scope)))
		}
		token, err := wallet.IssueToken(s.ctx, asked)
		if err != nil {
			return err
		}
		return s.answer(token, func() { s.say("%s", token.Secret) })
	})
}

func listTokensCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "list LEDGER", Short: "List them, without their secrets", Args: oneLedger}
	return s.provider(cmd, func(wallet *client.Client, _ []string) error {
		all := []client.NamedToken{}
		for after := ""; ; after = all[len(all)-1].Name {
			some, err := wallet.Tokens(s.ctx, after)
			if err != nil {
				return err
			} else if len(some) == 0 {
				break
			}
			all = append(all, some...)
		}
		return s.answer(all, func() {
			var rows [][]string
			for _, t := range all {
				rows = append(rows, []string{t.Name, t.State, cmp.Or(t.Account, "all accounts"), strings.Trim(fmt.Sprint(t.Scopes), "[]"), moment(t.Expires)})
			}
			s.table("lllll", []string{"name", "state", "for", "scopes", "expires"}, rows)
		})
	})
}

func revokeTokenCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "revoke {LEDGER NAME | ACCOUNT}", Short: "End a named one for good, or an account's own", Args: cobra.RangeArgs(1, 2)}
	return s.provider(cmd, func(wallet *client.Client, args []string) error {
		revoke, name := wallet.RevokeToken, args[len(args)-1]
		if len(args) == 1 {
			revoke = wallet.RevokeAccountToken
		} else if strings.Contains(args[0], ":") {
			return refusal(protocol.Malformed, "name a ledger and a token, or else an account alone")
		}
		if err := revoke(s.ctx, name); err != nil {
			return err
		}
		return s.answer(map[string]string{"revoked": name}, func() { s.say("The token %s is revoked.", name) })
	})
}
