package api_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/csv"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func pay(n *pocket.Network, key, sender, receiver string, amount int64) {
	o := client.Order{Key: key, Sender: sender, Receiver: receiver, Amount: amount, MaxCost: 1 << 40, Memo: key}
	_, err := n.Wallet(sender[:1]).Pay(n.Context(), o)
	n.Check(err)
	_, err = n.Wallet(sender[:1]).Wait(n.Context(), sender, key)
	n.Check(err)
}

func write(n *pocket.Network, data []byte) string {
	path := filepath.Join(n.TempDir(), "file")
	n.Check(os.WriteFile(path, data, 0o600))
	return path
}

func TestAStatement(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, `=tea, "hot"`, "A:1", "B:2", 1250)
	pay(n, "lost", "A:1", "A:nobody", 1)
	pay(n, "not ours", "A:2", "A:3", 1)
	pay(n, "gift", "A:2", "A:1", 5)
	statement := func(from, until time.Time) (lines []string, times []time.Time) {
		var text strings.Builder
		n.Check(n.Wallet("A").Statement(t.Context(), "A:1", from, until, &text))
		rows, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
		n.Check(err)
		for _, row := range rows {
			at, _ := time.Parse(time.RFC3339, row[0])
			lines, times = append(lines, strings.Join(row[2:], "|")), append(times, at)
		}
		return lines, times
	}
	want := []string{
		"state|counterparty|debit|credit|asset|key|memo|failure|balance|fee|other_amount|other_asset|description|returns|returned",
		`paid|B:2|12.52||USD|'=tea, "hot"|'=tea, "hot"||||1250|JPY|||`,
		"refused|A:nobody|||USD|lost|lost|unknown_account|||0.01|USD|||",
		"paid|A:2||0.05|USD||gift||||||||",
	}
	all, times := statement(time.Time{}, time.Time{})
	if !slices.Equal(all, want) {
		t.Fatalf("got\n%s", strings.Join(all, "\n"))
	}
	if some, _ := statement(times[2], times[3]); !slices.Equal(some[1:], want[2:3]) {
		t.Errorf("from the second until the third: %q", some)
	}
}

func TestAStatementIsWholeAfterTheLedgersTimeIsPutBack(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	setClocks := func(ahead time.Duration) {
		n.Restart("A/wallet", func(w *pocket.Node) {
			n.Stop("A/0")
			w.Ahead.Store(int64(ahead))
			n.Nodes["A/0"].Ahead.Store(int64(ahead))
			n.Nodes["A/0"].Flags.ClockIsRight = true
			n.Start("A/0")
		})
	}
	const month, lines = 30 * 24 * time.Hour, 210 // More than a page.
	setClocks(12 * month)
	refuse(n, "next year", 1)
	setClocks(0)
	refuse(n, "today", lines)
	var text strings.Builder
	n.Check(n.Wallet("A").Statement(t.Context(), "A:1", time.Time{}, time.Now().Add(month), &text))
	if got := strings.Count(text.String(), "\n") - 1; got != lines {
		t.Errorf("the statement has %d lines of %d", got, lines)
	}
}

func TestHTTPS(t *testing.T) {
	n := pocket.New(t, local.Options{})
	donor := httptest.NewTLSServer(nil) // For its certificate, and a client that trusts it.
	defer donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	n.Check(err)
	n.Stop("A/wallet")
	settings := n.Nodes["A/wallet"].Config.Wallet
	settings.CertFile = write(n, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}))
	settings.CertKeyFile = write(n, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	n.Start("A/wallet")

	_, token, _ := n.Local.API("A")
	secure := client.New("https://"+settings.Listen, token)
	secure.HTTP = donor.Client()
	n.Eventually("an answer over HTTPS", func() bool { _, err := secure.Account(t.Context(), "A:1"); return err == nil })
	if _, err := n.Wallet("A").Account(t.Context(), "A:1"); err == nil {
		t.Error("it answers plain HTTP too")
	}
}

func TestOpenPaymentsOpensNothingUnlessConfigured(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "open-payments/2.x", "A:1", "B:2", 1)
	account, err := n.Wallet("B").Account(t.Context(), "B:2")
	n.Check(err)
	wallet := n.Nodes["B/wallet"]
	files, err := wallet.Disk.List(wallet.Config.Resolve(wallet.Config.Data))
	unexpected := func(name string) bool {
		return !strings.HasPrefix(name, "directory") && !slices.Contains([]string{"heads", "listings", "seen.json", "signatures-received"}, strings.TrimSuffix(name, ".new")) &&
			name != "choices.json" && name != "default.json"
	}
	if n.Check(err); slices.ContainsFunc(files, unexpected) || account.Available != 100001 {
		t.Errorf("files %q, account %+v", files, account)
	}
	if _, err := n.Wallet("B").Grants(t.Context(), "B:2"); err == nil || !strings.Contains(err.Error(), "open_payments = true") {
		t.Errorf("grants: %v", err)
	}
}

func TestAStreamResumesBetweenTheTwoEndsOfAPayment(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "next door", "A:1", "A:2", 10)
	firstPaid := func(after uint64) client.Event {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		stream, err := n.Wallet("A").Events(ctx, after)
		n.Check(err)
		defer stream.Close()
		for {
			e, err := stream.Next()
			if n.Check(err); e.Payment.State == client.Paid {
				return e
			}
		}
	}
	if sent := firstPaid(0); sent.Payment.Incoming || !firstPaid(sent.Cursor).Payment.Incoming {
		t.Error("want the sender's event, and after its cursor the receiver's")
	}
}

// The client takes one event at each call, and resumes by the highest cursor that it has seen.
func TestAStreamGetsPastAnIncomingPaymentAnEventAtATime(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "next door", "A:1", "A:2", 10)
	refuse(n, "last", 1)
	var highest uint64
	for range 10 {
		stream, err := n.Wallet("A").Events(t.Context(), highest)
		n.Check(err)
		e, err := stream.Next()
		n.Check(err)
		n.Check(stream.Close())
		if highest = max(highest, e.Cursor); e.Payment.Key == "last0" {
			return
		}
	}
	t.Errorf("after ten calls it is still at cursor %d", highest)
}

func TestAFollowerThatHangsUpEndsOnlyItsOwnStream(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Stop("A/0") // So the stream is still waiting for the past when its first heartbeat comes.
	stream, err := n.Wallet("A").Events(t.Context(), 0)
	n.Check(err)
	n.Check(stream.Close())
	n.Start("A/0")
	n.Ready()
	pay(n, "after", "A:1", "A:2", 10)
}

func TestAPaymentCanBeReadBackUnderAnyKeyThatIsTaken(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	for _, key := range []string{"...", "a/../b", "//", "%2E", "?wait=true#", "trace"} {
		pay(n, key, "A:1", "A:2", 1)
	}
	for _, key := range []string{".", "..", "/"} {
		_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: key, Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1})
		if !refused(err, protocol.Malformed) {
			t.Errorf("paying under %q: %v", key, err)
		}
		if _, err := n.Wallet("A").Payment(t.Context(), "A:1", key); !refused(err, protocol.NotFound) {
			t.Errorf("reading %q: %v", key, err)
		}
	}
}

func TestAWalletCarriesOnFromACorruptDisk(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true, OpenPayments: true})
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:2", false))
	b := n.Nodes["B/wallet"]
	data := b.Config.Resolve(b.Config.Data)
	n.Restart("B/wallet", func(*pocket.Node) {
		n.Check(files.Replace(b.Disk, filepath.Join(data, "choices.json"), bytes.Repeat([]byte("junk"), 100)))
	})
	pay(n, "after", "A:1", "B:3", 10) // The default has accepted it.
	account, err := n.Wallet("B").Account(t.Context(), "B:2")
	if n.Check(err); account.AutoAccept {
		t.Error("a customer's choice went with the disk")
	}
	_, err = n.Wallet("B").Grants(t.Context(), "B:2")
	n.Check(err)
	names, err := b.Disk.List(data)
	if n.Check(err); !slices.Contains(names, "choices.json") {
		t.Errorf("the file should have been kept: %q", names)
	}
}

// A voidless wallet never gets a Void out, as if it were killed just before.
type voidless struct {
	node.Core
	tried *atomic.Bool
}

func (v voidless) Ready(now protocol.Instant) node.Effects {
	effects := v.Core.Ready(now)
	effects.Send = slices.DeleteFunc(effects.Send, func(e node.Envelope) (void bool) {
		if r, ok := e.Message.(*protocol.Request); ok {
			_, void = r.Body.(*protocol.Void)
		}
		v.tried.CompareAndSwap(false, void)
		return void
	})
	return effects
}

func TestARefundThatWasLeftPendingEndsUnasked(t *testing.T) {
	slow.Medium(t)
	n, tried := pocket.New(t, local.Options{}), new(atomic.Bool)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Wrap = func(c node.Core) node.Core { return voidless{c, tried} } })
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3})
	n.Check(err)
	n.Eventually("the decline", func() bool {
		offers, _ := n.Wallet("B").Offers(t.Context())
		return len(offers) > 0 && n.Wallet("B").Decline(t.Context(), offers[0].ID) == nil
	})
	n.Eventually("the refund", tried.Load)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Wrap = nil })
	n.Eventually("the ending", func() bool {
		history, _ := n.Wallet("A").History(t.Context(), "A:1", 0)
		return len(history.Events) == 1 && history.Events[0].Payment.State == client.Refunded
	})
}

func TestAnOfferDoesNotWaitForALongPast(t *testing.T) {
	const past = 450 // More than two pages.
	n := pocket.New(t, local.Options{})
	var batch client.Batch
	for i := range past {
		batch.Orders = append(batch.Orders, client.Order{Key: strconv.Itoa(i), Sender: "B:1", Receiver: "A:1", Amount: 100, MaxCost: 1})
	}
	_, err := n.Wallet("B").Batch(t.Context(), batch)
	n.Check(err)
	for _, o := range batch.Orders {
		_, err = n.Wallet("B").Wait(t.Context(), o.Sender, o.Key)
		n.Check(err)
	}
	_, err = n.Wallet("A").Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:2", Amount: 1, MaxCost: 3})
	n.Check(err)
	n.Eventually("the offer", func() bool { offers, _ := n.Wallet("B").Offers(t.Context()); return len(offers) > 0 })

	stream, err := n.Wallet("B").Events(n.Context(), 0)
	n.Check(err)
	defer stream.Close()
	offered, resume := false, uint64(0)
	for ended := 0; ended < past; {
		e, err := stream.Next()
		if n.Check(err); e.Payment.State == client.Offered {
			offered = true
		} else if ended++; e.Cursor <= resume {
			t.Fatalf("a follower that resumed from %d would have missed %d", resume, e.Cursor)
		}
		resume = max(resume, e.Cursor)
	}
	if !offered {
		t.Error("the whole past came first")
	}
}
