package main

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// bounds has each limit that a user can meet: the constant that sets it, and what it bounds. A line with no constant is a heading.
const bounds = `
Orders and calls
protocol.MaxAmount                    An amount, in its ledger's smallest unit
protocol.MaxName                      Characters in the name of a ledger or an account, which are letters, digits, - and _
internal/wallet/orders.maxKey         Bytes in an idempotency key
protocol.MaxMemo                      Bytes in a memo
protocol.MaxParties                   Bytes of party data
internal/wallet/policy.MaxOriginator  Bytes of that which are the provider's verified data about the sender
protocol.MaxPayeeName                 Bytes in a receiver's name
internal/wallet/customer.MaxDeadline  How far ahead a deadline may be
internal/config.LongestLock           An order's max_lock_ms
internal/wallet/orders.LongestFirm    A quote's firm_ms
client.MaxUrgency                     An order's urgency
internal/config.MaxRoute              Hops in a route that a wallet plans
protocol.MaxReturns                   Returns of one payment
client.MaxBatch                       Orders in a batch
client.MaxUnderWay                    Payments in one listing of those under way
internal/wallet/api.maxBody           Bytes in the body of a call to a wallet
internal/wallet/api.maxCalls          Calls and streams that a customer's token may have open
internal/wallet/api.maxConns          Connections to a wallet's API
Firms
client.MaxListed                      Names in a list of counterparties
client/banking.MaxCalls               Calls in one request to a bank's core
protocol.MaxPrefixes                  Prefixes of all a ledger's pools
internal/text/sheet.MaxRows           Rows in a payroll
internal/text/sheet.MaxBytes          Bytes in a payroll's file
internal/gateway/iso.MaxSize          Bytes in an ISO 20022 message
internal/gateway/iso.MaxScale         Decimals of an amount in one
protocol.MaxPairs                     Pairs in a connector's listing
internal/directory.MaxScale           Decimals of a ledger's asset
internal/directory.maxNodes           Nodes in a firm's entry in the directory
internal/directory.maxGrants          Grants in an entry
internal/directory.maxRevocations     Revocations in an entry
internal/directory.maxFirms           Firms in the directory, beyond which only its file can add one
protocol.MaxNotaries                  Notaries in a committee, or in a list of trust
protocol.LongestBeat                  The setting beat
Between nodes
internal/link.MaxMessage              Bytes in a frame
protocol.MaxHops                      Letters in a route
protocol.MaxLetter                    Bytes in a connector's letter
protocol.MaxLastLetter                Bytes in the receiver's letter
protocol.MaxStub                      Bytes in a route's stub
protocol.MaxNote                      Bytes in a payer's note
protocol.MaxAttempts                  Attempts under one key, which are numbered from 0
protocol.MaxConsents                  Consents to one payment
protocol.MaxPath                      Hashes in a Merkle path
protocol.MaxAnswers                   Answers in one batch for the notaries
protocol.MaxAsk                       Payments in one question to a notary
`

func limits(p *page) {
	p.block("# Limits")
	p.block("These are fixed in the program, and input beyond one is refused. Limits that depend on the load are explained with [the ledger](../ledger.md#bounds), [the wallet](../wallet.md#the-api) and [the connector](../liquidity.md).")
	source := sourceTree{p.tree, token.NewFileSet(), map[string]*types.Package{}}
	for line := range strings.Lines(strings.TrimSpace(bounds)) {
		name, what, _ := strings.Cut(strings.TrimSpace(line), " ")
		folder, name, isLimit := strings.Cut(name, ".")
		if !isLimit {
			p.block("## %s", strings.TrimSpace(line))
			p.table("What", "At most")
			continue
		}
		pkg, _ := source.Import(module + folder)
		if c, ok := pkg.Scope().Lookup(name).(*types.Const); ok && c.Val().Kind() == constant.Int {
			p.row(strings.TrimSpace(what), figure(c))
		} else {
			p.fault("%s has no constant %s", folder, name)
		}
	}
}

var thousands = regexp.MustCompile(`(\d)(\d{3})\b`)

func figure(c *types.Const) string {
	n, _ := constant.Int64Val(c.Val())
	if c.Type().String() == "time.Duration" {
		return strings.TrimSuffix(time.Duration(n).String(), "0m0s")
	}
	text := fmt.Sprint(n)
	for thousands.MatchString(text) {
		text = thousands.ReplaceAllString(text, "$1,$2")
	}
	return text
}

const module = "example.com/relay/"

// A sourceTree checks packages just far enough to work out their constants, even private ones.
type sourceTree struct {
	root     string
	files    *token.FileSet
	packages map[string]*types.Package
}

// timeUnits is all that a limit needs of the standard library.
const timeUnits = "package time; type Duration int64; const (Millisecond Duration = 1e6; Second = 1000 * Millisecond; Minute = 60 * Second; Hour = 60 * Minute)"

// Import gives any other package from outside the tree as an empty one.
func (s sourceTree) Import(path string) (*types.Package, error) {
	if s.packages[path] != nil {
		return s.packages[path], nil
	}
	var files []*ast.File
	parse := func(name string, text any) {
		if file, err := parser.ParseFile(s.files, name, text, parser.SkipObjectResolution); err == nil {
			files = append(files, file)
		}
	}
	if folder, ours := strings.CutPrefix(path, module); ours {
		names, _ := filepath.Glob(filepath.Join(s.root, folder, "*.go"))
		for _, name := range names {
			if !strings.HasSuffix(name, "_test.go") {
				parse(name, nil)
			}
		}
	} else if path == "time" {
		parse(path, timeUnits)
	}
	s.packages[path], _ = (&types.Config{Importer: s, IgnoreFuncBodies: true, Error: func(error) {}}).Check(path, s.files, files, nil)
	return s.packages[path], nil
}
