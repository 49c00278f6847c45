package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/term"

	"example.com/relay/client"
)

// A style is a terminal's code for a way to show text.
type style int

const (
	bold   style = 1
	faint  style = 2
	red    style = 31
	green  style = 32
	yellow style = 33
)

var onTerminal = isTerminal(os.Stdout)

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// askYes takes anything but a plain yes for a no: the end of the input too, and Ctrl-C.
func askYes(ctx context.Context, in io.Reader, out io.Writer, question string) bool {
	fmt.Fprint(out, question, " [y/N] ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(in).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		return answer == "y" || answer == "yes"
	case <-ctx.Done():
		fmt.Fprintln(out)
		return false
	}
}

var colourful = onTerminal && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"

func (s style) of(text string) string {
	if !colourful || text == "" {
		return text
	}
	return fmt.Sprintf("\x1b[%dm%s\x1b[0m", s, text)
}

var styling = regexp.MustCompile("\x1b\\[\\d+m")

func width(text string) int { return utf8.RuneCountInString(styling.ReplaceAllString(text, "")) }

// stateOf colours the state of a payment or a hop.
func stateOf[T ~string](state T) string {
	switch state {
	case "paid", "executed":
		return green.of(string(state))
	case "refunded", "refused":
		return red.of(string(state))
	}
	return yellow.of(string(state))
}

// table prints rows in columns, each aligned as its letter in align says: l or r.
func (s *session) table(align string, header []string, rows [][]string) {
	if header != nil {
		for i := range header {
			header[i] = faint.of(header[i])
		}
		rows = append([][]string{header}, rows...)
	}
	widths := make([]int, len(align))
	for _, row := range rows {
		for i, cell := range row {
			widths[i] = max(widths[i], width(cell))
		}
	}
	for _, row := range rows {
		line := ""
		for i, cell := range row {
			if padding := strings.Repeat(" ", widths[i]-width(cell)); align[i] == 'r' {
				line += "  " + padding + cell
			} else {
				line += "  " + cell + padding
			}
		}
		s.say("%s", strings.TrimRight(line, " "))
	}
}

func (s *session) printPayment(p client.Payment) error {
	return s.answer(p, func() {
		var ordered time.Time
		if s.printTimeline(p); p.Timeline != nil {
			ordered = p.Timeline.Ordered
		}
		s.printHopsSince(ordered, p.Sender, p.Hops)
		s.printOutcome(p)
	})
}

// printHops shows a route, and what each ledger says has become of its hop.
func (s *session) printHops(sender string, hops []client.Hop) {
	s.printHopsSince(time.Time{}, sender, hops)
}

// printHopsSince counts times from the order, or if that is zero from the first lock. Each is by its own ledger's clock.
func (s *session) printHopsSince(ordered time.Time, sender string, hops []client.Hop) {
	var rows [][]string
	payer := sender
	for i, hop := range hops {
		since := func(t time.Time) string { return "+" + brief(t.Sub(cmp.Or(ordered, hops[0].PreparedAt))) }
		payee := hop.Payee
		if i == len(hops)-1 && !strings.Contains(payee, ":") {
			payee = hop.Ledger + ":" + payee
		}
		row := []string{hop.Ledger, payer + " → " + payee, s.money.format(hop.Ledger, hop.Amount), "", "", ""}
		switch hop.State {
		case "":
		case "absent":
			row[3] = faint.of("never locked")
		case "unknown":
			row[3] = yellow.of("no answer")
		case "prepared":
			row[3], row[4] = "locked "+since(hop.PreparedAt), yellow.of("held")
		default:
			row[3], row[4] = "locked "+since(hop.PreparedAt), stateOf(hop.State)+" "+since(hop.SettledAt)
		}
		if !hop.Expiry.IsZero() && !hops[0].PreparedAt.IsZero() {
			row[5] = faint.of("expiry " + since(hop.Expiry))
		}
		rows, payer = append(rows, row), payee
	}
	s.table("llrlll", nil, rows)
}

// printOutcome says in one line where an outgoing payment stands.
func (s *session) printOutcome(p client.Payment) {
	amount, cost := s.money.format(p.Receiver, p.Amount), s.money.format(p.Sender, p.Cost)
	switch p.State {
	case client.Paid:
		s.say("%s %s got %s, and %s paid %s (%s).", green.of("Paid."), p.Receiver, bold.of(amount), p.Sender, bold.of(cost), p.Mode)
		if p.Fee != 0 {
			s.say("Of that, its provider's fee was %s.", s.money.format(p.Sender, p.Fee))
		}
	case client.Refunded:
		s.say("%s %s has all its money back.%s", red.of("Refunded."), p.Sender, why(p.Failure))
	case client.Refused:
		s.say("%s No money was locked.%s", red.of("Refused."), why(p.Failure))
	default:
		s.say("%s %s is on its way from %s to %s%s", yellow.of("Pending."), amount, p.Sender, p.Receiver, awaited(&p))
	}
}

// awaited ends the sentence about a pending payment. The sender's wallet sees no signature until some hop has executed.
func awaited(p *client.Payment) string {
	if slices.ContainsFunc(p.Hops, func(hop client.Hop) bool { return hop.State == "executed" }) {
		return fmt.Sprintf(". %s has signed, and the other hops have yet to settle.", p.Receiver)
	}
	text := fmt.Sprintf(", which has until %s to sign.", moment(p.Deadline))
	switch {
	case len(p.Hops) == 0 || p.Hops[len(p.Hops)-1].State == "absent":
		return text
	case p.Mode == client.Atomic:
		return text + " If it has signed, the notaries, a connector or a ledger are awaited."
	}
	return text + " If it has signed, a connector or a ledger is awaited."
}

func why(failure *client.Error) string {
	if failure == nil {
		return ""
	}
	return fmt.Sprintf("\nWhy: %s (%s).", failure.Message, failure.Code)
}

// memoOf quotes a stranger's text, so that it cannot steer the terminal.
func memoOf(memo string) string {
	if memo == "" {
		return ""
	}
	return fmt.Sprintf("%q", memo)
}

// printable is the same for text that is best shown as it is, if that is harmless.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// printCSV copies CSV to a terminal, with every cell made printable.
func printCSV(to io.Writer, from io.Reader) error {
	rows, err := csv.NewReader(from).ReadAll()
	if err != nil {
		return err
	}
	for _, row := range rows {
		for i := range row {
			row[i] = printable(row[i])
		}
	}
	return csv.NewWriter(to).WriteAll(rows)
}

// brief shows no time as less than none, though clocks differ.
func brief(d time.Duration) string {
	if d < time.Second {
		return fmt.Sprintf("%d ms", max(d, 0).Milliseconds())
	}
	return fmt.Sprintf("%.1f s", d.Seconds())
}

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}

// moment writes a time as every flag takes one. It is in UTC, as the days of statements and exports are.
func moment(t time.Time) string { return t.UTC().Format(time.RFC3339) }
