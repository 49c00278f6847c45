package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/lab/testkit/slow"
)

// A watched node is one as its operator sees it.
type watched struct {
	terminal
	*admin.Client
	config, log string
}

func (t terminal) watch(n *local.Network, name string) watched {
	w := watched{terminal: t, config: n.Path(name, local.ConfigFile), log: n.Path(name, local.LogFile)}
	var err error
	w.Client, err = admin.ClientOf(w.config)
	t.check(err)
	return w
}

func (w watched) edit(old, new string) {
	text, err := os.ReadFile(w.config)
	if w.check(err); !strings.Contains(string(text), old) {
		w.Fatalf("%s lacks %q", w.config, old)
	}
	w.check(os.WriteFile(w.config, []byte(strings.Replace(string(text), old, new, 1)), 0o600))
}

func (w watched) metrics() string {
	r, _ := http.NewRequest("GET", w.URL+"/metrics", nil)
	r.Header.Set("Authorization", "Bearer "+w.Token)
	response, err := http.DefaultClient.Do(r)
	w.check(err)
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// shows waits until a thing is "low", "out" or "fine" by the status, the metrics and the log.
func (w watched) shows(kind shortage.Kind, of, level string) {
	w.Helper()
	words := map[string]string{"low": "is running out", "out": "has run out", "fine": "has ended"}[level]
	w.eventually(fmt.Sprintf("the %s %q to be %s", kind, of, level), func() bool {
		status, err := w.Status(w.Context())
		if err != nil {
			return false
		}
		i := slices.IndexFunc(status.Shortages, func(s shortage.Shortage) bool { return s.Kind == kind && s.Of == of })
		if (i < 0) != (level == "fine") || i >= 0 && status.Shortages[i].Out != (level == "out") {
			return false
		}
		metric := fmt.Sprintf("relay_%s{kind=%q} ", map[string]string{"low": "running_out", "out": "run_out", "fine": "run_out"}[level], kind)
		if metrics := w.metrics(); !strings.Contains(metrics, metric) || strings.Contains(metrics, metric+"0\n") != (level == "fine") {
			return false
		}
		log, _ := os.ReadFile(w.log)
		last := ""
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, " kind="+string(kind)+" ") && strings.Contains(line, of) {
				last = line
			}
		}
		return strings.Contains(last, words)
	})
}

// goneOnce is a webhook's endpoint that answers its first call with 410.
func goneOnce(t *testing.T) (settings string, calls *atomic.Int32) {
	calls = new(atomic.Int32)
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) == 1 {
			w.WriteHeader(http.StatusGone)
		}
	}))
	t.Cleanup(endpoint.Close)
	return fmt.Sprintf("[webhook]\nurl = '%s'\nsecret_file = 'secret'\n", endpoint.URL), calls
}

const webhookSecret = "c2VjcmV0IHNlY3JldCBzZWNyZXQgc2VjcmV0IQ=="

func TestAConnectorShowsWhatItRunsOutOf(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	hook, calls := goneOnce(test)
	n, set := deskFile(t, webhookSecret)
	set("desk_token_file = 'secret'", hook)
	t.check(n.Up(t.Context()))
	c := t.watch(n, "savanna")
	change := func(old, new string) { c.edit(old, new); t.check(c.Reload(t.Context())) }
	desk := client.NewDesk(c.URL, webhookSecret)
	feed := func(lasts time.Duration) {
		_, err := desk.Feed(t.Context(), client.Feed{ForMS: lasts.Milliseconds(), Prices: []client.Price{{From: "kenya", To: "japan", Rate: []uint64{88, 1}}}})
		t.check(err)
	}
	if status, err := c.Status(t.Context()); err != nil || len(status.Shortages) > 0 {
		t.Fatalf("a sound connector has %+v, and %v", status, err)
	}

	change("to = 'japan'\n", "to = 'japan'\nfed = true\n")
	c.shows(shortage.Price, "kenya to japan", "out")
	feed(10 * time.Minute)
	c.shows(shortage.Price, "kenya to japan", "fine")
	feed(time.Second)
	c.shows(shortage.Price, "kenya to japan", "out")
	change("fed = true\n", "fed = true\nclosed = true\n")
	c.shows(shortage.Price, "kenya to japan", "fine")
	change("fed = true\nclosed = true\n", "")

	t.check(desk.Transfer(t.Context(), client.Transfer{Key: "most", To: "japan:1", Amount: 950_000}))
	c.shows(shortage.Money, "japan", "low")
	t.check(desk.Transfer(t.Context(), client.Transfer{Key: "all", To: "japan:1", Amount: 50_000}))
	c.shows(shortage.Money, "japan", "out")

	change("[connector]\n", "[connector]\nceiling = {kenya = 1_050_000}\n")
	c.shows(shortage.Ceiling, "kenya", "low")
	change("1_050_000", "1_000_000")
	c.shows(shortage.Ceiling, "kenya", "out")

	change("[connector]\n", "[connector]\nlow_liquidity = {kenya = 2_000_000}\n")
	c.shows(shortage.Money, "kenya", "low")
	c.shows(shortage.Webhooks, "", "out")
	t.check(c.Reload(t.Context()))
	c.shows(shortage.Webhooks, "", "fine")
	t.eventually("the warning", func() bool { return calls.Load() > 1 })
}

func TestAWalletShowsWhatItRunsOutOf(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	hook, calls := goneOnce(test)
	t.write("desk.json", deskNetwork)
	t.run("relay init desk.json")
	n := t.network()
	w := t.watch(n, "japan/wallet")
	t.check(os.WriteFile(n.Path("japan/wallet", "secret"), []byte(webhookSecret), 0o600))
	w.edit("[wallet]\n", hook+"[wallet]\n")
	t.check(n.Up(t.Context()))
	provider, err := n.Client("japan")
	t.check(err)

	t.run("relay pay japan:1 japan:2 5")
	w.shows(shortage.Webhooks, "", "out")
	t.eventually("an outcome to be owed", func() bool { return !strings.Contains(w.metrics(), "\nrelay_wallet_webhook_owed_since_seconds 0\n") })
	t.check(w.Reload(t.Context()))
	w.shows(shortage.Webhooks, "", "fine")
	t.eventually("nothing to be owed", func() bool {
		return calls.Load() > 2 && strings.Contains(w.metrics(), "\nrelay_wallet_webhook_owed_since_seconds 0\n")
	})

	url, _, _ := n.API("japan")
	use := func(name string, life time.Duration) {
		token, err := provider.IssueToken(t.Context(), client.TokenRequest{Name: name, Scopes: []client.Scope{client.MayRead}, Expires: time.Now().Add(life)})
		t.check(err)
		_, err = client.New(url, token.Secret).Info(t.Context())
		t.check(err)
	}
	use("till", 24*time.Hour)
	w.shows(shortage.Token, "till", "low")
	use("reports", 30*24*time.Hour)

	t.run("relay issue japan:provider-float 1000")
	t.eventually("the float to be read", func() bool { return strings.Contains(w.metrics(), `own_money{account="provider-float"} 1000`) })
	t.run("relay deposit japan:1 950 --key most")
	w.shows(shortage.Money, client.Float, "low")
	t.run("relay deposit japan:1 50 --key all")
	w.shows(shortage.Money, client.Float, "out")

	n.Stop("japan/0")
	t.run("relay ledger restore " + n.Path("japan/0", local.ConfigFile))
	t.check(n.Start("japan/0"))
	w.shows(shortage.Confirmation, "freezes", "out")
	w.shows(shortage.Token, "reports", "out")

	certify := func(left time.Duration) {
		public, key, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{NotBefore: time.Now().AddDate(0, -3, 0), NotAfter: time.Now().Add(left)}
		signed, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
		t.check(err)
		secret, _ := x509.MarshalPKCS8PrivateKey(key)
		t.check(os.WriteFile(n.Path("kenya/wallet", "cert.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o600))
		t.check(os.WriteFile(n.Path("kenya/wallet", "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	}
	w = t.watch(n, "kenya/wallet")
	n.Stop("kenya/wallet")
	certify(24 * time.Hour)
	w.edit("[wallet]\n", "[wallet]\ncert_file = 'cert.pem'\ncert_key_file = 'key.pem'\n")
	t.check(n.Start("kenya/wallet"))
	w.shows(shortage.Certificate, "", "low")
	t.eventually("a reload before the certificate expires", func() bool { certify(3 * time.Second); return w.Reload(t.Context()) == nil })
	w.shows(shortage.Certificate, "", "out")
	certify(60 * 24 * time.Hour)
	t.check(w.Reload(t.Context()))
	w.shows(shortage.Certificate, "", "fine")
}

// fill leaves no room in a pipe. Until a node is given it, it does not block.
func (t terminal) fill(pipe *os.File) {
	raw, err := pipe.SyscallConn()
	t.check(err)
	t.check(raw.Control(func(fd uintptr) {
		for err == nil {
			_, err = syscall.Write(int(fd), []byte("\n"))
		}
	}))
}

// Go reports SIGABRT as it does a panic: by itself, and with the whole program stopped.
func TestANodeThatCrashesEndsThoughItsLogIsStalled(test *testing.T) {
	if slow.Test(test); runtime.GOOS != "linux" {
		test.Skip("it reads /proc")
	}
	for _, reader := range []string{"stalled", "back"} {
		test.Run(reader, func(test *testing.T) {
			t := newTerminal(test)
			t.write("pair.json", strings.ReplaceAll(pair, `"replicas": 3`, `"replicas": 1`))
			t.run("relay init pair.json")
			ledger := t.watch(t.network(), "kenya/0")
			from, to, err := os.Pipe()
			t.check(err)
			defer from.Close()
			t.fill(to)
			cmd := t.command("exec relay ledger " + ledger.config)
			cmd.Stderr = to
			t.check(cmd.Start())
			t.Cleanup(func() { _ = cmd.Process.Kill() })
			t.check(to.Close())
			descriptor := func(stalled bool) func() bool {
				return func() bool {
					file, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/2", cmd.Process.Pid))
					return strings.HasPrefix(file, "pipe:") != stalled
				}
			}
			t.run("relay admin wait " + ledger.config)
			t.eventually("the node to notice", descriptor(true))
			log := make(chan []byte, 1)
			if reader == "back" {
				go func() { text, _ := io.ReadAll(from); log <- text }()
				t.eventually("the log to go on", descriptor(false))
			}
			t.check(cmd.Process.Signal(syscall.SIGABRT))
			limit := time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() })
			if _ = cmd.Wait(); !limit.Stop() {
				t.Fatal("it hangs")
			}
			if reader == "back" && !strings.Contains(string(<-log), "goroutine ") {
				t.Error("its log lacks the crash")
			}
		})
	}
}

func TestNoNodeIsStoppedByItsLogsReader(test *testing.T) {
	slow.Test(test)
	for _, trouble := range []string{"gone", "stalled"} {
		test.Run(trouble, func(test *testing.T) {
			t := newTerminal(test)
			t.write("pair.json", strings.ReplaceAll(pair, `"replicas": 3`, `"replicas": 1`))
			t.run("relay init pair.json")
			n := t.network()
			reader, writer, err := os.Pipe()
			t.check(err)
			defer reader.Close()
			defer writer.Close()
			if trouble == "gone" {
				t.check(reader.Close())
			} else {
				t.fill(writer)
			}
			var ends []func() error
			for _, node := range n.Spec.Nodes() {
				c, err := n.Config(node.Name)
				t.check(err)
				cmd := t.command(fmt.Sprintf("exec relay %s %s", c.Self().Role, c.Path))
				cmd.Stdout, cmd.Stderr = writer, writer
				t.check(cmd.Start())
				t.Cleanup(func() { _ = cmd.Process.Kill() })
				ends = append(ends, func() error { _ = cmd.Process.Signal(syscall.SIGTERM); return cmd.Wait() })
			}
			t.await("relay quote kenya:1 japan:1 5 --mode atomic", "C0")
			t.run("relay pay kenya:1 japan:1 5 --mode atomic --deadline 2m", "Paid.")
			ledger := t.watch(n, "kenya/0")
			t.check(ledger.Reload(t.Context()))
			if dropped := !strings.Contains(ledger.metrics(), "\nrelay_log_dropped_lines_total 0\n"); dropped != (trouble == "gone") {
				t.Errorf("lines are counted as dropped: %v", dropped)
			}
			second := t.command("exec relay ledger " + ledger.config) // It fails, and must not wait for ever to say why.
			if second.Stderr = writer; second.Run() == nil || second.ProcessState.ExitCode() != 1 {
				t.Errorf("a second process on one folder ends with %v", second.ProcessState)
			}
			for _, end := range ends {
				t.check(end())
			}
		})
	}
}
