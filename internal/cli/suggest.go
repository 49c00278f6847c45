package cli

import (
	"os"
	"strings"

	"example.com/relay/internal/local"
)

func (s *session) suggest(commands ...[]string) {
	s.say("\n%s\n", bold.of("Try it from another terminal:"))
	if here, err := os.Getwd(); err == nil {
		s.say("  cd %s", quote(here))
	}
	for _, args := range commands {
		s.say("  %s", s.pasteable(args...))
	}
	s.say("")
}

// examples are commands that work on any network: a small payment over its first pair, if it has one.
func examples(spec *local.Spec) [][]string {
	ledgers := map[string]local.LedgerSpec{}
	for _, l := range spec.Ledgers {
		ledgers[l.ID] = l
	}
	for _, connector := range spec.Connectors {
		for _, pair := range connector.Pairs {
			from, to := ledgers[pair.From], ledgers[pair.To]
			affordable, _ := (from.Balance / 1000).ScaleUp(pair.Rate[1], pair.Rate[0])
			if amount := int64(min(affordable, connector.Accounts[to.ID]/1000)); amount > 0 && from.Customers > 0 && to.Customers > 0 {
				round := int64(1)
				for round*10 <= amount {
					round *= 10
				}
				words := strings.Fields(currency{Asset: to.Asset, Scale: to.Scale}.format(round))
				pay := append([]string{"pay", from.ID + ":0", to.ID + ":0"}, words...)
				return [][]string{pay, {"balance", to.ID + ":0"}, {"history", from.ID + ":0"}, {"status"}}
			}
		}
	}
	return [][]string{{"status"}}
}

// pasteable writes a command so that it works as it stands, in this folder.
func (s *session) pasteable(args ...string) string {
	if s.plainHTTP {
		args = append(args, "--plain-http")
	}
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
