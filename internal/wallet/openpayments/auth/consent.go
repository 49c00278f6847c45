package auth

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// The consent page has no cookie and no session. The holder's token comes with
// each answer, so another site has nothing to ride on.

//go:embed consent.html
var consentHTML string

var consentTemplate = sync.OnceValue(func() *template.Template { return template.Must(template.New("").Parse(consentHTML)) })

type consentPage struct {
	Message         string
	Client, Account string // Empty unless there is a question to put.
	Allows          []string
}

func show(r *call.Request, status int, page consentPage) (any, error) {
	h := r.Response.Header()
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; base-uri 'none'; frame-ancestors 'none'")
	h.Set("Referrer-Policy", "same-origin")
	r.Response.WriteHeader(status)
	_ = consentTemplate().Execute(r.Response, page) // It fails only if the browser has gone.
	return nil, nil
}

func (s *Server) question(g *Grant, message string) consentPage {
	return consentPage{message, g.Client, s.site.Address(g.Account()), g.inWords()}
}

// awaitsConsent is false for a request from before a restore, which may have been denied or cancelled since.
func (s *Server) awaitsConsent(g *Grant) bool {
	return g.State == Asked && !g.Doubted && s.site.Now().Before(g.Perishes)
}

var (
	lapsed       = consentPage{Message: "This request has lapsed, or already has its answer. Go back to the application."}
	errNotHolder = call.Forbidden("that is not the account's token")
)

func (s *Server) showConsent(r *call.Request) (any, error) {
	var g *Grant
	err := s.rows.Read(r.Context(), func(v state.View) error {
		g, _ = LoadGrant(v, r.PathValue("id"))
		return nil
	})
	if err != nil {
		return nil, err
	} else if g == nil || !s.awaitsConsent(g) {
		return show(r, http.StatusNotFound, lapsed)
	}
	return show(r, http.StatusOK, s.question(g, ""))
}

func (s *Server) takeConsent(r *call.Request) (any, error) {
	if new(http.CrossOriginProtection).Check(r.Request) != nil {
		return show(r, http.StatusForbidden, consentPage{Message: "Another site tried to answer for you. Nothing was allowed."})
	}
	form, _ := url.ParseQuery(string(r.Data))
	answer := Rejected
	if form.Get("answer") == "allow" {
		answer = Approved
	}
	reference := s.derive("consent to " + r.PathValue("id"))
	var g *Grant
	err := s.rows.Do(r.Context(), func(t *state.Tx) (err error) {
		if g, err = LoadGrant(t.View, r.PathValue("id")); err != nil {
			return err
		}
		// After a double click, the browser heeds only the second answer.
		now := s.site.Now()
		repeat := g.State == answer && !g.Doubted && now.Before(g.Perishes) && (answer == Rejected || g.Reference == records.Digest(reference))
		switch {
		case !s.awaitsConsent(g) && !repeat:
			return call.NotFound(records.Grants)
		case !s.tokens.ActFor(strings.TrimSpace(form.Get("token")), s.site.Address(g.Account())):
			return errNotHolder
		case repeat:
		case answer == Approved:
			g.State, g.Reference, g.Perishes = Approved, records.Digest(reference), now.Add(consentTime)
			g.Save(t)
		default:
			g.end(t, now)
		}
		return nil
	})
	switch {
	case err == errNotHolder:
		return show(r, http.StatusForbidden, s.question(g, "That is not this account's token."))
	case call.Refused(err, protocol.NotFound):
		return show(r, http.StatusNotFound, lapsed)
	case err != nil:
		return nil, err
	case g.Finish == nil:
		return show(r, http.StatusOK, consentPage{Message: fmt.Sprintf("You have %s the request. Go back to the application.", g.State)})
	}
	http.Redirect(r.Response, r.Request, g.finishURL(reference), http.StatusSeeOther)
	return nil, nil
}

// finishURL carries a hash by which the client knows that this is the end of
// the consent that it began. Open Payments pads its base64, where GNAP does not.
func (g *Grant) finishURL(reference string) string {
	to, _ := url.Parse(g.Finish.URI) // It was checked with the request.
	query := to.Query()
	if g.State == Approved {
		hash := sha256.Sum256([]byte(strings.Join([]string{g.Finish.Nonce, g.Nonce, reference, g.Endpoint}, "\n")))
		query.Set("hash", base64.StdEncoding.EncodeToString(hash[:]))
		query.Set("interact_ref", reference)
	} else {
		query.Set("result", "grant_rejected")
	}
	to.RawQuery = query.Encode()
	return to.String()
}

// inWords tells an account holder what a grant allows.
func (g *Grant) inWords() (lines []string) {
	if g.Subject != nil {
		lines = append(lines, "Learn that this account is yours.")
	}
	for _, a := range g.Access {
		has := func(action string) bool { return slices.Contains(a.Actions, action) }
		things := strings.ReplaceAll(string(a.Type), "-", " ") + "s"
		if has("create") && a.Type == records.Payments {
			lines = append(lines, g.limits().inWords())
		} else if has("create") || has("complete") {
			lines = append(lines, "Make and manage "+things+".")
		}
		if has("read-all") || has("list-all") {
			lines = append(lines, "See all your "+things+", whichever application made them.")
		} else if has("read") || has("list") {
			lines = append(lines, "See the "+things+" that it has made.")
		}
	}
	return lines
}

func (l Limits) inWords() string {
	var bounds []string
	if l.Debit != nil {
		bounds = append(bounds, "up to "+l.Debit.String())
	}
	if l.Receive != nil {
		bounds = append(bounds, "whatever it costs to deliver up to "+l.Receive.String())
	}
	text, to := "Spend "+strings.Join(bounds, ", and "), "anybody"
	if len(bounds) == 0 {
		text = "Spend ANY AMOUNT"
	}
	if l.Receiver != "" {
		to = l.Receiver
	}
	v, repeats := parseInterval(l.Interval)
	if !repeats {
		return text + " in all, on payments to " + to + "."
	}
	when := v.anchor.UTC().Format("2 January 2006 15:04 UTC")
	if v.first < 0 {
		when = "until " + when
	} else {
		when = "from " + when
	}
	if count := v.end - v.first; count < endless {
		when += fmt.Sprintf(", for %d such periods", count)
	} else if v.first == 0 {
		when += ", with no end"
	}
	return fmt.Sprintf("%s every %s %s, on payments to %s.", text, v.length(), when, to)
}

func (v interval) length() string {
	var parts []string
	const day = 24 * 60 * 60
	count := func(n int64, unit string) {
		if n == 1 {
			parts = append(parts, "1 "+unit)
		} else if n > 1 {
			parts = append(parts, fmt.Sprintf("%d %ss", n, unit))
		}
	}
	count(v.months, "month")
	count(v.seconds/day, "day")
	if rest := v.seconds % day; rest > 0 {
		parts = append(parts, (time.Duration(rest) * time.Second).String())
	}
	return strings.Join(parts, " and ")
}
