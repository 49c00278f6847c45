package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/protocol"
)

const defaultNet = "relay-net"

// A session is what the commands for people share: where the network is, and how to answer.
type session struct {
	net, walletURL string
	console        string // Where to serve one.
	json           bool
	timeout        time.Duration // For one command. Zero for none.

	ctx   context.Context
	out   io.Writer
	money currencies // Known once a wallet or the network has been opened.
}

// command completes cmd so that it runs in this session.
func (s *session) command(cmd *cobra.Command, run func(args []string) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s.ctx, s.out = cmd.Context(), cmd.OutOrStdout()
		if s.timeout > 0 {
			var cancel context.CancelFunc
			s.ctx, cancel = context.WithTimeout(s.ctx, s.timeout)
			defer cancel()
		}
		return s.explain(run(args))
	}
	cmd.Flags().StringVar(&s.net, "net", cmp.Or(os.Getenv("RELAY_NET"), defaultNet), "the network's `folder`; also $RELAY_NET")
	return cmd
}

// request is command for one that asks a running network something.
func (s *session) request(cmd *cobra.Command, run func(args []string) error) *cobra.Command {
	cmd.Flags().BoolVar(&s.json, "json", false, "print JSON, with amounts in the ledger's smallest unit")
	cmd.Flags().DurationVar(&s.timeout, "timeout", time.Minute, "how long to wait for an answer; 0 for ever")
	return s.command(cmd, run)
}

// customer is request for one that needs only a wallet's public API.
func (s *session) customer(cmd *cobra.Command, run func(args []string) error) *cobra.Command {
	cmd.GroupID = GroupPayments
	cmd.Flags().StringVar(&s.walletURL, "wallet", "", "use the wallet at this `URL`, with the token in $RELAY_TOKEN, instead of --net")
	return s.request(cmd, run)
}

// explain gives a program its error as JSON too.
func (s *session) explain(err error) error {
	if _, shown := errors.AsType[*ExitError](err); err == nil || shown || !s.json {
		return err
	}
	named, ok := errors.AsType[*client.Error](err)
	if !ok {
		named = &client.Error{Code: "failed", Message: err.Error()}
	}
	return errors.Join(err, s.printJSON(map[string]any{"error": named}))
}

func (s *session) network() (*local.Network, error) {
	n, err := local.Open(s.net)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no network in %s: "+
			"start one with \"relay demo\" or \"relay up network.json\", or point --net at one", s.net)
	} else if err != nil {
		return nil, err
	}
	s.learn(n)
	return n, nil
}

func (s *session) learn(n *local.Network) {
	s.money = nil
	for _, l := range n.Directory.Ledgers {
		s.money = append(s.money, client.Ledger{ID: l.ID, Asset: l.Asset, Scale: l.Scale})
	}
}

// wallet reaches the wallet that acts for an account.
func (s *session) wallet(account string) (*client.Client, error) {
	address, err := parseAddress(account)
	if err != nil {
		return nil, err
	}
	wallet := client.New(s.walletURL, os.Getenv("RELAY_TOKEN"))
	if s.walletURL == "" {
		n, err := s.network()
		if err == nil {
			_, err = s.money.of(account)
		}
		if err == nil {
			wallet, err = n.Client(address.Ledger)
		}
		if err != nil {
			return nil, err
		}
	}
	info, err := wallet.Info(s.ctx)
	if e, ok := errors.AsType[*url.Error](err); ok {
		return nil, refusal(protocol.Unavailable, "the wallet of %s does not answer (%v): is the network up?", address.Ledger, e.Err)
	}
	s.money = info.Ledgers
	return wallet, err
}

func parseAddress(text string) (protocol.Address, error) {
	address, err := protocol.ParseAddress(text)
	if err != nil {
		return address, refusal(protocol.Malformed, "%v", err)
	}
	return address, nil
}

// answer prints v for a program, or else has forPeople print it.
func (s *session) answer(v any, forPeople func()) error {
	if s.json {
		return s.printJSON(v)
	}
	forPeople()
	return nil
}

func (s *session) printJSON(v any) error {
	encoder := json.NewEncoder(s.out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(v)
}

// say prints a line for people, and nothing for programs.
func (s *session) say(format string, args ...any) {
	if !s.json {
		fmt.Fprintf(s.out, format+"\n", args...)
	}
}

// pasteable writes a command so that it works as it stands, in this folder.
func (s *session) pasteable(args ...string) string {
	if s.walletURL != "" {
		args = append(args, "--wallet", s.walletURL)
	} else if s.net != defaultNet {
		args = append(args, "--net", s.net)
	}
	return commandLine(args...)
}

func commandLine(args ...string) string {
	line := quote(os.Args[0])
	if strings.Contains(line, "go-build") {
		line = "go run ./cmd/relay"
	}
	for _, arg := range args {
		line += " " + quote(arg)
	}
	return line
}

func quote(word string) string {
	if strings.ContainsAny(word, " \t\n'\"\\$`&|;<>()*?[]{}#~!") {
		return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return word
}

// refusal names a mistake as a wallet would, so that programs have one kind of error to read.
func refusal(code protocol.Refusal, format string, args ...any) error {
	return &client.Error{Code: string(code), Message: fmt.Sprintf(format, args...)}
}

// codeOf is the name of an error, if it has one.
func codeOf(err error) protocol.Refusal {
	if named, ok := errors.AsType[*client.Error](err); ok {
		return protocol.Refusal(named.Code)
	}
	return ""
}
