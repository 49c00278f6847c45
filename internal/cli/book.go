package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/console"
	"example.com/relay/internal/local"
	operating "example.com/relay/internal/operator"
	"example.com/relay/protocol"
)

func bookCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "book", Short: "Read a ledger's whole book, and freeze any account in it", GroupID: GroupOperator}
	cmd.AddCommand(trialBalanceCommand(), bookBalanceCommand(), bookStatementCommand(), journalCommand(), bookFreezeCommand(false), bookFreezeCommand(true), serveBookCommand())
	return cmd
}

// atBook completes a command whose first argument is a ledger, or an account on one.
func (o *operator) atBook(cmd *cobra.Command, run func(book *operating.Book, args []string) error) *cobra.Command {
	cmd.Flags().StringVar(&o.configFile, "config", "", "the operator's `file` (default: that of the ledger's operator in --net)")
	return o.request(cmd, func(args []string) error {
		ledger, _, _ := strings.Cut(args[0], ":")
		if err := o.load(ledger); err != nil {
			return err
		}
		book, err := operating.NewBook(operating.NewLine(o.config, o.ledger))
		if err != nil {
			return err
		}
		return run(book, args)
	})
}

// report is atBook for a command that prints CSV.
func (o *operator) report(cmd *cobra.Command, write func(book *operating.Book, args []string, to io.Writer) error) *cobra.Command {
	o.atBook(cmd, func(book *operating.Book, args []string) error {
		return o.showCSV(func(to io.Writer) error { return write(book, args, to) })
	})
	printsCSV(cmd)
	return o.unhurried(cmd)
}

var timeLayouts = []string{time.DateOnly, time.RFC3339}

func periodFlags(cmd *cobra.Command, from, until *time.Time) {
	cmd.Flags().TimeVar(from, "from", time.Time{}, timeLayouts, "start with this `day` in UTC, or at a time such as 2027-01-08T00:00:00+03:00")
	cmd.Flags().TimeVar(until, "until", time.Time{}, timeLayouts, "stop before this `day` or time")
}

func trialBalanceCommand() *cobra.Command {
	var o operator
	var at time.Time
	cmd := &cobra.Command{
		Use: "trial-balance LEDGER", Short: "Print every account's balance at a cut-off, and what had been issued", Args: oneLedger,
		Example: "  relay book trial-balance kenya --at 2027-01-05T00:00:00+03:00",
	}
	cmd.Flags().TimeVar(&at, "at", time.Time{}, timeLayouts, "cut off at the start of this `day` in UTC, or at this time (default: now)")
	return o.report(cmd, func(book *operating.Book, _ []string, to io.Writer) error { return book.TrialBalance(o.ctx, at, to) })
}

func bookStatementCommand() *cobra.Command {
	var o operator
	var from, until time.Time
	cmd := &cobra.Command{Use: "statement ACCOUNT", Short: "Print all that has moved any account's money, with its balances", Args: cobra.ExactArgs(1)}
	periodFlags(cmd, &from, &until)
	return o.report(cmd, func(book *operating.Book, args []string, to io.Writer) error {
		return book.Statement(o.ctx, args[0], from, until, to)
	})
}

func journalCommand() *cobra.Command {
	var o operator
	var from, until time.Time
	cmd := &cobra.Command{Use: "journal LEDGER", Short: "Print the issues, redemptions and freezes", Args: oneLedger}
	periodFlags(cmd, &from, &until)
	return o.report(cmd, func(book *operating.Book, _ []string, to io.Writer) error {
		return book.JournalCSV(o.ctx, from, until, to)
	})
}

func bookBalanceCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{Use: "balance LEDGER|ACCOUNT", Short: "Show any account's money and standing, or the whole ledger's totals", Args: cobra.ExactArgs(1)}
	return o.atBook(cmd, func(book *operating.Book, args []string) error {
		if strings.Contains(args[0], ":") {
			return o.printBookAccount(book.Account(o.ctx, args[0]))
		}
		t, err := book.Totals(o.ctx)
		if err != nil {
			return err
		}
		return o.answer(t, func() {
			o.say("%s has issued %s, of which %s is locked in payments under way.", t.Ledger, bold.of(o.money.format(t.Ledger, t.Issued)), o.money.format(t.Ledger, t.Held))
		})
	})
}

func (o *operator) printBookAccount(a client.BookAccount, err error) error {
	if err != nil {
		return err
	}
	return o.answer(a, func() {
		standing := a.Standing
		if a.ByOperator {
			standing = "frozen by the operator"
		} else if standing == protocol.Frozen.String() {
			standing = "frozen by its provider"
		}
		o.say("%s is %s. It has %s, and %s locked in payments under way.", a.Account, standing, bold.of(o.money.format(a.Account, a.Available)), o.money.format(a.Account, a.Held))
	})
}

func bookFreezeCommand(lift bool) *cobra.Command {
	var o operator
	order := client.FreezeOrder{Lift: lift}
	cmd := &cobra.Command{Use: "freeze ACCOUNT", Short: "Keep new money from leaving any account, a connector's too", Args: cobra.ExactArgs(1)}
	if lift {
		cmd.Use, cmd.Short = "unfreeze ACCOUNT", "Lift the operator's freeze of an account"
	}
	cmd.Flags().StringVar(&order.Reason, "reason", "", "a `text` for the journal, which the account's holder is not shown")
	cmd.Flags().StringVar(&order.Key, "key", "", "a name for the order: a late repeat of it undoes nothing (default: a new one)")
	_ = cmd.MarkFlagRequired("reason")
	return o.atBook(cmd, func(book *operating.Book, args []string) error {
		order.Key, order.Account = cmp.Or(order.Key, client.NewKey()), args[0]
		account, err := book.Freeze(o.ctx, order)
		return o.printBookAccount(account, keyed(order.Key, err))
	})
}

func serveBookCommand() *cobra.Command {
	var o operator
	cmd := &cobra.Command{
		Use: "serve CONFIG", Short: "Serve the book's HTTP API, at the address in the operator's [admin] section", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			o.configFile, o.out = args[0], cmd.OutOrStdout()
			settings, err := config.ReadSettings(args[0])
			if err != nil {
				return err
			} else if settings.Admin == nil {
				return fmt.Errorf("%s needs a section [admin], with listen = '127.0.0.1:PORT' and a token_file", args[0])
			}
			ledger, _, _ := strings.Cut(settings.Name, "/")
			handler, err := o.bookHandler(ledger, func() (string, error) { return config.ReadToken(settings.Resolve(settings.Admin.TokenFile)) })
			if err != nil {
				return err
			}
			url, err := serveUntil(cmd.Context(), settings.Admin.Listen, handler)
			if err == nil {
				o.say("The book of %s is at %s. Ctrl-C stops it.", ledger, url)
				<-cmd.Context().Done()
			}
			return err
		},
	}
	return cmd
}

func (o *operator) bookHandler(ledger string, token func() (string, error)) (http.Handler, error) {
	if err := o.load(ledger); err != nil {
		return nil, err
	}
	book, err := operating.NewBook(operating.NewLine(o.config, o.ledger))
	return operating.Handler(book, token), err
}

func serveUntil(ctx context.Context, address string, handler http.Handler) (url string, _ error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 8 << 10}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { _ = server.Serve(listener) }()
	return "http://" + listener.Addr().String(), nil
}

// lendBooks serves a console the books of a network on this machine, whose operators' keys are all at hand. Each is opened when it is first asked for.
func (s *session) lendBooks(n *local.Network, to *console.Credentials) error {
	mux, token := http.NewServeMux(), rand.Text()
	url, err := serveUntil(s.ctx, consoleAddress, mux)
	for _, l := range n.Directory.Ledgers {
		open := sync.OnceValues(func() (http.Handler, error) {
			o := operator{configFile: n.Path(local.Operator(l.ID), local.ConfigFile)}
			return o.bookHandler(l.ID, func() (string, error) { return token, nil })
		})
		mux.HandleFunc("/"+l.ID+"/", func(w http.ResponseWriter, r *http.Request) {
			if handler, err := open(); err != nil {
				http.Error(w, err.Error(), http.StatusNotFound)
			} else {
				http.StripPrefix("/"+l.ID, handler).ServeHTTP(w, r)
			}
		})
		to.AddBook(l.ID, client.NewBook(url+"/"+l.ID, token))
	}
	return err
}
