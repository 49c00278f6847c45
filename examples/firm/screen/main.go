// Command screen is the least that a provider must serve to screen its payments, if its accounts are on its ledger.
// It turns away any whose party data has a watched name or whose route crosses a watched firm, and cash above a limit.
//
//	screen ADDRESS SECRET_FILE NAME...
package main

import (
	"context"
	"encoding/base64"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/watch"
)

const cashLimit = 500_000_00

type watchlist []string

func (w watchlist) has(name string) bool { return slices.Contains(w, name) }

func (w watchlist) Do(_ context.Context, calls []banking.Call) ([]banking.Answer, error) {
	answers := make([]banking.Answer, len(calls))
	for i, call := range calls {
		switch {
		case call.Do != banking.Screen: // A look-up needs no answer but an empty one.
		case watch.Finds(call.Parties, w), call.Route != nil && slices.ContainsFunc(call.Route.Connectors, w.has):
			answers[i].Refusal = banking.Declined
		case call.Cash && call.Amount > cashLimit:
			answers[i].Refusal, answers[i].Reason = banking.Declined, "cash_limit"
		default:
			answers[i].State = banking.Approved
		}
	}
	return answers, nil
}

func (watchlist) Reservations(context.Context, string) ([]banking.Reservation, error) {
	return nil, nil
}

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: screen ADDRESS SECRET_FILE NAME...")
	}
	text, err := os.ReadFile(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimSpace(string(text)))
	if err != nil {
		log.Fatal(err)
	}
	server := &http.Server{Addr: os.Args[1], Handler: banking.Handler(watchlist(os.Args[3:]), secret), ReadTimeout: time.Minute}
	log.Fatal(server.ListenAndServe())
}
