package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/gateway/clearing"
	"example.com/relay/internal/gateway/iso"
	"example.com/relay/internal/node"
)

const (
	// hubTime is how long the hub may take over one message.
	hubTime = 10 * time.Second
	// longestPause is the most between two tries at one.
	longestPause = 5 * time.Second
	// hubConnections leaves room for a hub that is slow over hundreds of payments at once.
	hubConnections = 1024
)

// isHub believes only the very certificates that are listed, and so needs no authority.
func (g *Gateway) isHub(conn tls.ConnectionState) error {
	now := time.Now()
	if !slices.ContainsFunc(g.Settings().HubHas, func(c *x509.Certificate) bool {
		return len(conn.PeerCertificates) > 0 && c.Equal(conn.PeerCertificates[0]) && now.After(c.NotBefore) && now.Before(c.NotAfter)
	}) {
		return errors.New("its certificate is not in cert_file under [hub], or is out of date")
	}
	return nil
}

func (g *Gateway) hubClient(c *config.Gateway) *http.Client {
	secure := &tls.Config{
		InsecureSkipVerify: true, VerifyConnection: g.isHub,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.Certificate, nil },
	}
	return &http.Client{
		Transport: &http.Transport{
			TLSClientConfig: secure, TLSHandshakeTimeout: hubTime, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: silence, PingTimeout: silence},
			MaxConnsPerHost: hubConnections, MaxIdleConnsPerHost: hubConnections, IdleConnTimeout: time.Minute,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func (g *Gateway) hubHandler() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, answer func(*term, *http.Request) (int, string)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			var status int
			var message string
			if err := g.isHub(*r.TLS); err != nil { // The connection may be older than a reload.
				status, message = refuse(http.StatusForbidden, "not_the_hub", err)
			} else if t, err := g.active(); err != nil {
				status, message = later(err)
			} else {
				status, message = answer(t, r)
			}
			w.Header().Set("Content-Type", "application/xml")
			w.WriteHeader(status)
			_, _ = io.WriteString(w, message) // The hub asks again.
		})
	}
	handle("POST /messages", (*term).receive)
	handle("GET /statements/{day}", (*term).statement)
	mux.HandleFunc("GET /readyz", g.isActive)
	return mux
}

func refuse(status int, code string, why error) (int, string) {
	return status, clearing.Refusal("", iso.Faultf(code, "%v", why))
}

func later(why error) (int, string) {
	return refuse(http.StatusServiceUnavailable, "send_again", why)
}

// isActive lets a proxy find the active gateway.
func (g *Gateway) isActive(w http.ResponseWriter, _ *http.Request) {
	if _, err := g.active(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (t *term) receive(r *http.Request) (int, string) {
	data, err := io.ReadAll(io.LimitReader(r.Body, iso.MaxSize+1))
	if err != nil {
		return later(err)
	}
	return t.take(data)
}

func (t *term) take(data []byte) (status int, answer string) {
	m, refusal := clearing.Read(data)
	if m == nil {
		t.note(func(s *Status) { s.Unreadable++ })
		return http.StatusBadRequest, refusal
	}
	var decided string
	var ok bool
	switch err := t.step(m.Needs(), func(r *clearing.Round) { decided, ok = r.Take(m) }); {
	case err != nil:
		return later(err)
	case !ok:
		return later(errors.New("this gateway is catching up with its wallet, or has too many payments open"))
	case decided == "":
		return http.StatusNoContent, ""
	case clearing.Refuses(decided):
		return http.StatusBadRequest, decided
	}
	return http.StatusOK, decided
}

// deliver gives the hub a payment's message, unless ctx ends first.
func (t *term) deliver(ctx context.Context, name, message string) {
	if t.post(ctx, message) {
		_ = t.step(payments(name), func(r *clearing.Round) { r.Delivered(name, message) }) // Or the next term sends it again.
	}
}

// post repeats a message until the hub has taken it, or ctx ends.
func (t *term) post(ctx context.Context, message string) (taken bool) {
	for pause := tryAgain / 2; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		err := t.postOnce(ctx, message)
		if err == nil {
			t.note(func(s *Status) { s.Delivered++ })
			return true
		} else if ctx.Err() == nil {
			t.note(func(s *Status) { s.Undelivered++ })
			t.warn(fmt.Errorf("the hub: %w", err))
		}
		node.Sleep(ctx, pause/2+rand.N(pause/2))
	}
	return false
}

// postOnce takes a message in the hub's answer as if the hub had posted that.
func (t *term) postOnce(ctx context.Context, message string) error {
	ctx, cancel := context.WithTimeout(ctx, hubTime)
	defer cancel()
	s := t.setup.Load()
	request, err := http.NewRequestWithContext(ctx, "POST", s.Hub.URL, strings.NewReader(message))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/xml")
	response, err := s.hub.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Without the URL, which may hold a secret.
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, iso.MaxSize+1))
	switch {
	case err != nil:
		return err
	case response.StatusCode/100 != 2:
		return fmt.Errorf("it answers %s: %.200q", response.Status, body)
	case !clearing.Asks(message) || strings.TrimSpace(string(body)) == "":
		return nil
	}
	m, refusal := clearing.Read(body)
	if m == nil || !m.Answers() {
		t.note(func(s *Status) { s.Unreadable++ })
		t.warn(fmt.Errorf("the hub's answer to a payment is no pacs.002 that can be read: %.200q: %s", body, refusal))
		return nil // It may yet post one.
	}
	return t.step(m.Needs(), func(r *clearing.Round) { r.Take(m) })
}

func (t *term) statement(r *http.Request) (int, string) {
	book, current := t.state()
	day, number := r.PathValue("day"), int64(1)
	if text := r.URL.Query().Get("page"); text != "" {
		number, _ = strconv.ParseInt(text, 10, 32) // Zero is refused.
	}
	if !current {
		return later(errors.New("this gateway is catching up with its wallet"))
	} else if dayOf(day).Year() < 2000 || day > book.Day || number < 1 {
		return refuse(http.StatusNotFound, "no_statement", fmt.Errorf("ask for a day up to %s, and a page from 1", book.Day))
	}
	page, message, err := t.page(day, number)
	if err != nil {
		return later(err)
	} else if number > 1 && len(page.Entries) == 0 {
		return refuse(http.StatusNotFound, "no_statement", errors.New("the statement has fewer pages"))
	}
	return http.StatusOK, message
}

func (t *term) page(day string, number int64) (*clearing.Page, string, error) {
	book, _ := t.state() // If the day has ended by this, the page has all that it ever will.
	page, err := t.store.page(t.ctx, day, number)
	return page, (&clearing.Round{Settings: t.Settings(), Now: time.Now(), Book: book}).Statement(page), err
}

// sendStatements gives the hub that of each day which has ended. After a crash it begins the day again.
func (t *term) sendStatements() {
	for number := int64(1); t.ctx.Err() == nil; {
		book, _ := t.state()
		if book.Unstated == book.Day {
			node.Sleep(t.ctx, heartbeat)
			continue
		}
		switch page, message, err := t.page(book.Unstated, number); {
		case err != nil:
			t.warn(fmt.Errorf("reading a statement: %w", err))
			node.Sleep(t.ctx, tryAgain)
		case !t.post(t.ctx, message):
		case page.Last:
			number = 1
			_ = t.step(clearing.Needs{}, func(r *clearing.Round) { r.Book.Unstated = dayOf(page.Day).AddDate(0, 0, 1).Format(time.DateOnly) })
		default:
			number++
		}
	}
}
