package hubs

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/isotest"
	"example.com/relay/lab/testkit/slow"
)

func TestOnlyTheListedCertificatesPassAndAReloadChangesThem(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, options{})
	b, g := w.a, w.a.gateways[0]
	w.relay("check", g.config)
	enquire := func(as *http.Client) int {
		status, _, _ := read(as.Post(b.fromHub.to[0]+"/messages", "", strings.NewReader(isotest.Enquiry(isotest.NewUETR()))))
		return status
	}
	own, err := tls.LoadX509KeyPair(b.path("gateway.pem"), b.path("gateway-key.pem"))
	w.check(err)
	next := clientOf(between(b.certify("next"), own))
	if enquire(b.asHub) != http.StatusOK || enquire(next) != 0 || enquire(clientOf(&tls.Config{InsecureSkipVerify: true})) != 0 {
		t.Fatal("the gateway does not tell its hub from a stranger")
	}

	text, err := os.ReadFile(g.config)
	w.check(err)
	edit := func(old, next string) error {
		w.check(os.WriteFile(g.config, []byte(strings.Replace(string(text), old, next, 1)), 0o600))
		return g.admin().Reload(t.Context())
	}
	for old, next := range map[string]string{"'hub.pem'": "'secret'", "/A?": "/B?", "deadline": "dead_line"} {
		refusal := edit(old, next)
		if s, err := g.admin().Status(t.Context()); refusal == nil || err != nil || s.ReloadFailed == "" || enquire(b.asHub) != http.StatusOK {
			t.Errorf("a reload with %s says %v, and leaves %+v (%v)", next, refusal, s, err)
		}
	}
	w.check(edit("'hub.pem'", "'next.pem'"))
	if enquire(next) != http.StatusOK || enquire(b.asHub) != http.StatusForbidden {
		t.Error("the reload has not changed whom the gateway believes")
	}
	// Nor does it send anything to the old certificate.
	before := len(b.toHub.record())
	w.relay("issue", "A:pool", "1")
	w.eventually(func() error {
		if s, err := g.admin().Status(t.Context()); err != nil || s.Gateway.Open != 1 || !strings.Contains(s.Gateway.LastError, "its certificate is not in") {
			return fmt.Errorf("%+v, %v", s.Gateway, err)
		}
		return nil
	})
	if len(b.toHub.record()) != before {
		t.Error("a stranger was sent a message")
	}
	w.check(edit("", ""))
	w.audit()

	b.end(strings.Repeat(" ", 3<<20), "too_large")
	request, _ := http.NewRequest("GET", g.admin().URL+"/metrics", nil)
	if status, _, _ := read(tellers.Do(request)); status != http.StatusUnauthorized {
		t.Errorf("a stranger who asks for the metrics gets %d", status)
	}
	request.Header.Set("Authorization", "Bearer "+g.admin().Token)
	_, metrics, err := read(tellers.Do(request))
	alerts, unread := os.ReadFile("../../deploy/gateway-alerts.yml")
	w.check(errors.Join(err, unread))
	for _, name := range append(regexp.MustCompile(`relay_\w+`).FindAllString(string(alerts), -1), "relay_ready 1", "relay_gateway_unreadable_total 1") {
		if !strings.Contains(metrics, "\n"+name) {
			t.Errorf("the metrics lack %s", name)
		}
	}

	w.postgres.Kill()
	w.eventually(func() error {
		if err := g.admin().Ready(t.Context()); err == nil || !strings.Contains(err.Error(), "database") {
			return fmt.Errorf("without its database it says %v", err)
		}
		return nil
	})
	w.postgres.Start()
	b.ready()
	w.relay("admin", "stop", g.config)
	w.check(g.cmd.Wait())

	// It does not serve with a prefix that its wallet lacks, or with another ledger's database.
	refuses := func(old, next, why string) {
		w.check(os.WriteFile(g.config, []byte(strings.Replace(string(text), old, next, 1)), 0o600))
		g.start()
		defer g.kill()
		w.eventually(func() error {
			if err := g.admin().Ready(t.Context()); err == nil || !strings.Contains(err.Error(), why) {
				return fmt.Errorf("with %s it says %v", next, err)
			}
			return nil
		})
	}
	refuses("['DE'", "['XX', 'DE'", "accounts that begin with XX")
	w.b.gateways[0].kill()
	refuses("/A?", "/B?", "a gateway to B")
}

// BenchmarkAPairOfGateways has one hub pay the other at a steady rate, with default settings. A payment's time runs from when
// its teller was due to ask until the sending hub has ACSC. Run it with -benchtime 20000x, for 20 s at 1,000 a second.
func BenchmarkAPairOfGateways(b *testing.B) {
	for _, rate := range []int{1000, 2000, 4000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			w := newWorld(b, options{untapped: true, deadline: 7 * time.Second})
			times := make([]time.Duration, b.N)
			var paying sync.WaitGroup
			began := time.Now()
			b.ResetTimer()
			for n := range b.N {
				due := began.Add(time.Duration(n) * time.Second / time.Duration(rate))
				time.Sleep(time.Until(due))
				paying.Go(func() {
					if times[n] = time.Hour; w.a.pay(fmt.Sprint(710000+n*n%997), fmt.Sprint(720000+n%5000), "invoice").Status == "ACSC" {
						times[n] = time.Since(due)
					}
				})
			}
			paying.Wait()
			b.StopTimer()
			took := time.Since(began)
			settled, rejected := w.auditBooks()
			var slowest []int64
			for second := range slices.Chunk(times, rate) {
				slowest = append(slowest, slices.Max(second).Milliseconds())
			}
			b.Log("the slowest of each second, in ms:", slowest)
			slices.Sort(times)
			b.ReportMetric(float64(settled)/took.Seconds(), "settled/s")
			b.ReportMetric(float64(rejected), "rejected")
			b.ReportMetric(float64(times[b.N/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(times[b.N*99/100].Milliseconds()), "p99-ms")
			for _, bank := range w.banks() {
				cpu, _, err := bank.gateways[0].admin().Usage(b.Context())
				var size float64
				w.check(errors.Join(err, bank.sql(`SELECT sum(pg_total_relation_size(name))::float8 FROM unnest('{payments, ends, entries}'::regclass[]) name`, &size)))
				b.ReportMetric(size/float64(b.N), "tables-"+bank.ledger+"-B/op")
				b.ReportMetric(float64(cpu.Microseconds())/float64(b.N), "gateway-"+bank.ledger+"-µs/op")
			}
		})
	}
}

func TestAnAccountBehindAGatewayCanBeClosed(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	token, err := w.a.wallet().Token(t.Context(), "A:7100")
	w.check(err)
	w.relay("accounts", "close", "A:7100", "--key", "case-1")
	url, _, _ := w.net.API("A")
	if _, err := client.New(url, token).Account(t.Context(), "A:7100"); err == nil {
		t.Error("the last holder's token still reads the account")
	}
	if l := w.a.pay("7100", "7200", "the next holder's"); l.Status != "ACSC" {
		t.Errorf("the next holder's payment ends as %+v", l)
	}
	w.auditBooks()
}
