package openpayments

import (
	"crypto/hmac"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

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

func (r *request) show(status int, page consentPage) (any, error) {
	h := r.response.Header()
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; base-uri 'none'; frame-ancestors 'none'")
	h.Set("Referrer-Policy", "same-origin")
	r.response.WriteHeader(status)
	_ = consentTemplate().Execute(r.response, page) // It fails only if the browser has gone.
	return nil, nil
}

func (s *Server) question(g *grant, message string) consentPage {
	return consentPage{message, g.Client, s.address(g.account()), g.inWords()}
}

func (s *Server) awaitsConsent(g *grant) bool { return g.State == asked && s.now().Before(g.Perishes) }

var lapsed = consentPage{Message: "This request has lapsed, or already has its answer. Go back to the application."}

// grantInQuestion is up to date: on an old disk, a holder must not be told that it has denied a grant that was issued.
func (s *Server) grantInQuestion(r *request) (*grant, error) {
	recalled := s.grantsRecalled.Load()
	g, err := load[grant](s.store, grants, r.PathValue("id"))
	if err != nil || recalled {
		return g, err
	}
	return s.catchUp(r.ctx, g)
}

func (s *Server) showConsent(r *request) (any, error) {
	g, err := s.grantInQuestion(r)
	if refused(err, protocol.NotFound) || err == nil && !s.awaitsConsent(g) {
		return r.show(http.StatusNotFound, lapsed)
	} else if err != nil {
		return nil, err
	}
	return r.show(http.StatusOK, s.question(g, ""))
}

func (s *Server) takeConsent(r *request) (any, error) {
	if new(http.CrossOriginProtection).Check(r.Request) != nil {
		return r.show(http.StatusForbidden, consentPage{Message: "Another site tried to answer for you. Nothing was allowed."})
	}
	if _, err := s.grantInQuestion(r); err != nil && !refused(err, protocol.NotFound) {
		return nil, err
	}
	form, _ := url.ParseQuery(string(r.body))
	answer := rejected
	if form.Get("answer") == "allow" {
		answer = approved
	}
	reference := s.reference(r.PathValue("id"))
	g, err := edit(s.store, grants, r.PathValue("id"), func(_ *tx, g *grant) error {
		// After a double click, the browser heeds only the second answer.
		repeat := g.State == answer && s.now().Before(g.Perishes) && (answer == rejected || g.Reference == digest(reference))
		switch {
		case !s.awaitsConsent(g) && !repeat:
			return notFound(grants)
		case !s.tokens.ActFor(strings.TrimSpace(form.Get("token")), s.address(g.account())):
			return errNotHolder
		case repeat:
		case answer == approved:
			g.State, g.Reference, g.Perishes = approved, digest(reference), s.now().Add(consentTime)
		default:
			g.State = rejected
		}
		return nil
	})
	switch {
	case err == errNotHolder:
		return r.show(http.StatusForbidden, s.question(g, "That is not this account's token."))
	case refused(err, protocol.NotFound):
		return r.show(http.StatusNotFound, lapsed)
	case err != nil:
		return nil, err
	case g.Finish == nil:
		return r.show(http.StatusOK, consentPage{Message: fmt.Sprintf("You have %s the request. Go back to the application.", g.State)})
	}
	http.Redirect(r.response, r.Request, g.finishURL(reference), http.StatusSeeOther)
	return nil, nil
}

// reference is the secret that ends a grant's consent. As with tokenAfter, we keep only its digest, and can give it again.
func (s *Server) reference(grant string) string {
	mac := hmac.New(sha256.New, s.tokens.Secret)
	mac.Write([]byte("consent to " + grant))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

var errNotHolder = forbidden("that is not the account's token")

// finishURL carries a hash by which the client knows that this is the end of
// the consent that it began. Open Payments pads its base64, where GNAP does not.
func (g *grant) finishURL(reference string) string {
	to, _ := url.Parse(g.Finish.URI) // It was checked with the request.
	query := to.Query()
	if g.State == approved {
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
func (g *grant) inWords() (lines []string) {
	if g.Subject != nil {
		lines = append(lines, "Learn that this account is yours.")
	}
	for _, a := range g.Access {
		has := func(action string) bool { return slices.Contains(a.Actions, action) }
		things := strings.ReplaceAll(string(a.Type), "-", " ") + "s"
		if has("create") && a.Type == outgoingPayments {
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

func (l limits) inWords() string {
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
