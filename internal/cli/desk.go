package cli

import (
	"cmp"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/client"
	"example.com/relay/internal/config"
)

func deskCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "desk", Short: "Set a running connector's prices, move its money, and read its trades", GroupID: GroupFirms}
	cmd.AddCommand(deskPricesCommand(), deskFeedCommand(), deskTreasuryCommand(), deskPayCommand(), deskPaymentsCommand(), deskTransferCommand(), deskWalletsCommand(), deskTradesCommand(), deskProfitCommand())
	return cmd
}

// atDesk completes a command whose first argument is a connector.
func (s *session) atDesk(cmd *cobra.Command, run func(desk *client.Desk, rest []string) error) *cobra.Command {
	return s.atConnector(cmd, func(args []string) error {
		c, err := s.connectorConfig(args[0])
		if err != nil {
			return err
		}
		url, token, _, err := config.ReadAdmin(c.Path)
		if err == nil && c.Connector != nil && c.Connector.DeskTokenFile != "" {
			token, err = c.DeskToken()
		}
		if err != nil {
			return err
		}
		return run(client.NewDesk(url, token).AllowPlainHTTP(), args[1:]) // ReadAdmin has checked that the file allows it.
	})
}

func deskPricesCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{Use: "prices CONFIG|CONNECTOR", Short: "List the prices that are offered now", Args: cobra.ExactArgs(1)}
	return s.atDesk(cmd, func(desk *client.Desk, _ []string) error { return s.printPrices(desk.Prices(s.ctx)) })
}

func (s *session) printPrices(prices []client.Price, err error) error {
	if err != nil {
		return err
	}
	return s.answer(prices, func() {
		var rows [][]string
		for _, p := range prices {
			row := []string{p.From + " → " + p.To, fmt.Sprintf("%d/%d", p.Rate[0], p.Rate[1]), s.money.format(p.From, *p.Fee), "", "", p.Price}
			if p.Largest != 0 {
				row[3] = s.money.format(p.To, p.Largest)
			}
			if !p.Expires.IsZero() {
				row[4] = brief(time.Until(p.Expires))
			}
			rows = append(rows, row)
		}
		if len(rows) == 0 {
			s.say("No pair is offered.")
			return
		}
		s.table("lrrrrl", []string{"pair", "rate", "fee", "largest", "expires in", "price"}, rows)
	})
}

var fractionSyntax = regexp.MustCompile(`^[1-9]\d{0,18}/[1-9]\d{0,18}$`)

func deskFeedCommand() *cobra.Command {
	var s session
	var stands time.Duration
	var fee, largest string
	cmd := &cobra.Command{
		Use: "feed CONFIG|CONNECTOR FROM TO RATE", Short: "Set the price of a pair that has fed = true, for a time", Args: cobra.MinimumNArgs(4),
		Example: "  relay desk feed savanna/node.toml kenya japan 0.879 KES per JPY --for 5m\n  relay desk feed savanna/node.toml kenya japan 879/10 --for 5m",
	}
	cmd.Flags().DurationVar(&stands, "for", time.Minute, "how long the price stands")
	cmd.Flags().StringVar(&fee, "fee", "", "the fee, as an `amount` on FROM (default: the pair's own)")
	cmd.Flags().StringVar(&largest, "largest", "", "the largest payment, as an `amount` on TO (default: the pair's own)")
	return s.atDesk(cmd, func(desk *client.Desk, args []string) (err error) {
		p := client.Price{From: args[0], To: args[1], Price: strings.Join(args[2:], " ")}
		if fractionSyntax.MatchString(p.Price) {
			rate, _ := new(big.Rat).SetString(p.Price)
			p.Rate, p.Price = []uint64{rate.Num().Uint64(), rate.Denom().Uint64()}, ""
		}
		if fee != "" {
			p.Fee = new(int64)
		}
		if fee != "" && fee != "0" {
			*p.Fee, err = s.money.parse(p.From, fee)
		}
		if largest != "" && err == nil {
			p.Largest, err = s.money.parse(p.To, largest)
		}
		if err != nil {
			return err
		}
		return s.printPrices(desk.Feed(s.ctx, client.Feed{Prices: []client.Price{p}, ForMS: stands.Milliseconds()}))
	})
}

func deskTransferCommand() *cobra.Command {
	var s session
	var t client.Transfer
	cmd := &cobra.Command{
		Use: "transfer CONFIG|CONNECTOR TO AMOUNT", Short: "Move money out of the connector's account on a ledger, to another there", Args: cobra.MinimumNArgs(3),
		Example: "  relay desk transfer savanna/node.toml japan:ada 1,000 --key profit-2030-01-31",
	}
	cmd.Flags().StringVar(&t.Key, "key", "", "a name for the transfer: repeating it never moves money twice (default: a new one)")
	cmd.Flags().StringVar(&t.Reference, "reference", "", "a `text` that both sides see")
	return s.atDesk(cmd, func(desk *client.Desk, args []string) (err error) {
		t.Key, t.To = cmp.Or(t.Key, client.NewKey()), args[0]
		if t.Amount, err = s.money.parse(t.To, args[1:]...); err != nil {
			return err
		}
		if err := desk.Transfer(s.ctx, t); err != nil {
			return keyed(t.Key, err)
		}
		return s.answer(t, func() { s.say("Moved %s to %s.", bold.of(s.money.format(t.To, t.Amount)), t.To) })
	})
}

func daysFlags(cmd *cobra.Command, days *client.Days) {
	cmd.Flags().StringVar(&days.First, "first", "", "the first `day`, in UTC (default: today)")
	cmd.Flags().StringVar(&days.Last, "last", "", "the last `day`, in UTC (default: today)")
}

func deskTradesCommand() *cobra.Command {
	var s session
	var days client.Days
	cmd := &cobra.Command{Use: "trades CONFIG|CONNECTOR", Short: "Print every trade and transfer of some days as CSV", Args: cobra.ExactArgs(1)}
	daysFlags(cmd, &days)
	s.atDesk(cmd, func(desk *client.Desk, _ []string) error {
		return s.showCSV(func(to io.Writer) error { return desk.Trades(s.ctx, days, to) })
	})
	printsCSV(cmd)
	return s.unhurried(cmd)
}

func deskProfitCommand() *cobra.Command {
	var s session
	var days client.Days
	var rates []string
	var csv bool
	cmd := &cobra.Command{
		Use: "profit CONFIG|CONNECTOR", Short: "Show the profit by pair and day", Args: cobra.ExactArgs(1),
		Example: "  relay desk profit savanna/node.toml --first 2030-01-01 --rate kenya/japan=87/1",
	}
	daysFlags(cmd, &days)
	cmd.Flags().StringArrayVar(&rates, "rate", nil, "value payouts at this `FROM/TO=RATE` (default: midway between the day's two directions)")
	cmd.Flags().BoolVar(&csv, "csv", false, "print CSV")
	restrict(cmd, "json", "has no use beside --csv", func([]string) bool { return !csv })
	return s.unhurried(s.atDesk(cmd, func(desk *client.Desk, _ []string) error {
		if csv {
			return s.showCSV(func(to io.Writer) error { return desk.ProfitCSV(s.ctx, days, to, rates...) })
		}
		profits, err := desk.Profit(s.ctx, days, rates...)
		if err != nil {
			return err
		}
		return s.answer(profits, func() { s.printProfits(profits) })
	}))
}

func (s *session) printProfits(profits []client.Profit) {
	if len(profits) == 0 {
		s.say("There were no trades.")
		return
	}
	var rows [][]string
	for _, p := range profits {
		profit := "give --rate"
		if p.Profit != nil {
			profit = s.money.format(p.From, *p.Profit)
		}
		if p.Estimated {
			profit = "estimated " + profit
		}
		rows = append(rows, []string{
			p.Day, p.From + " → " + p.To, strconv.FormatInt(p.Trades, 10),
			s.money.format(p.From, p.Received), s.money.format(p.From, p.Owed), s.money.format(p.To, p.Paid), profit,
		})
	}
	s.table("llrrrrr", []string{"day (UTC)", "pair", "trades", "received", "owed", "paid", "profit"}, rows)
}
