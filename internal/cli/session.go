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
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

const defaultNet = "relay-net"

// A session is what the commands for people share: where the network is, and how to answer.
type session struct {
	net, walletURL string
	console        string // Where to serve one.
	json           bool
	plainHTTP      bool
	timeout        time.Duration // For one command. Zero for none.

	ctx   context.Context
	out   io.Writer
	ask   func(question string) (yes bool) // Nil if nobody is there to answer.
	money currencies                       // Known once a wallet or the network has been opened.
}

// command completes cmd so that it runs in this session.
func (s *session) command(cmd *cobra.Command, run func(args []string) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s.ctx, s.out = cmd.Context(), cmd.OutOrStdout()
		if !s.json && isTerminal(os.Stdin) && isTerminal(os.Stderr) {
			s.ask = func(question string) bool { return askYes(cmd.Context(), os.Stdin, os.Stderr, question) }
		}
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
	// client.Client says why this is off.
	cmd.Flags().BoolVar(&s.plainHTTP, "plain-http", false, "with --wallet: allow http:// beyond this machine, since a private network protects the token")
	restrict(cmd, "plain-http", "goes with --wallet", func([]string) bool { return s.walletURL != "" })
	restrict(cmd, "net", "has no use beside --wallet", func([]string) bool { return s.walletURL == "" })
	return s.request(cmd, run)
}

// account is customer for one whose first argument is an account, and reaches its wallet first.
func (s *session) account(cmd *cobra.Command, run func(wallet *client.Client, args []string) error) *cobra.Command {
	return s.customer(cmd, func(args []string) error {
		wallet, err := s.wallet(args[0])
		if err != nil {
			return err
		}
		return run(wallet, args)
	})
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
	answer := map[string]any{"error": named}
	if unknown, ok := errors.AsType[*unknownOutcome](err); ok {
		answer["key"] = unknown.key
	}
	return errors.Join(err, s.printJSON(answer))
}

// An unknownOutcome is the error of a command that may have moved money. Only a repeat with its key is safe.
type unknownOutcome struct {
	error
	key string
}

func (e *unknownOutcome) Unwrap() error { return e.error }

// keyed takes the error of a call that has a key. Unless the call surely had no effect, the key is shown.
func keyed(key string, err error) error {
	if err == nil || client.ClassOf(err) != client.Unknown {
		return err
	}
	return unknown(key, err, "It may or may not have been done: repeat the command with --key "+printable(key))
}

// unknown keeps the name only of a refusal that a repeat would get again, such as too_old.
func unknown(key string, err error, advice string) error {
	code := protocol.Unavailable
	if client.ClassOf(err) == client.Unknown && !client.Passing(err) {
		code = wallet.RefusalOf(err)
	}
	return &unknownOutcome{refusal(code, "%s\n%s", strings.TrimPrefix(err.Error(), string(code)+": "), advice), key}
}

func (s *session) network() (*local.Network, error) {
	n, err := local.Open(s.net)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no network in %s: "+
			"start one with \"relay demo\" or \"relay up network.json\", or point --net at one", s.net)
	} else if err != nil {
		return nil, err
	}
	s.money = currenciesOf(n.Directory)
	return n, nil
}

// networkOf is network for a command that concerns one of its ledgers.
func (s *session) networkOf(ledger string) (*local.Network, error) {
	n, err := s.network()
	if err != nil {
		return nil, err
	}
	_, err = s.money.of(ledger)
	return n, err
}

// wallet reaches the wallet that acts for an account.
func (s *session) wallet(account string) (*client.Client, error) {
	address, err := parseAddress(account)
	if err != nil {
		return nil, err
	}
	wallet, err := s.clientOf(address.Ledger)
	if err == nil {
		_, err = s.greet(wallet, "the wallet of "+address.Ledger)
	}
	return wallet, err
}

// clientOf needs no ledger if there is a --wallet.
func (s *session) clientOf(ledger string) (*client.Client, error) {
	if s.walletURL == "" {
		n, err := s.networkOf(ledger)
		if err != nil {
			return nil, err
		}
		return n.CheckedClient(ledger)
	}
	wallet := client.New(s.walletURL, os.Getenv("RELAY_TOKEN"))
	wallet.PlainHTTP = s.plainHTTP
	if exposed, ok := errors.AsType[*client.Error](wallet.CheckURLs()); ok {
		return nil, refusal(protocol.Malformed, "%s, with --plain-http", exposed.Message)
	}
	return wallet, nil
}

// greet learns the network's currencies from a wallet.
func (s *session) greet(wallet *client.Client, who string) (client.Info, error) {
	info, err := wallet.Info(s.ctx)
	if e, ok := errors.AsType[*url.Error](err); ok {
		err = refusal(protocol.Unavailable, "%s does not answer (%v): is the network up?", who, e.Err)
	}
	s.money = info.Ledgers
	return info, err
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

// refusal names a mistake as a wallet would, so that programs have one kind of error to read.
func refusal(code protocol.Refusal, format string, args ...any) error {
	return wallet.Refuse(code, format, args...)
}

func refused(err error, code protocol.Refusal) bool { return wallet.RefusalOf(err) == code }
