package api_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A proxy is a real program, and its settings with the guide's addresses.
type proxy struct{ program, path, settings string }

// usualProxies know nothing of what they serve.
var usualProxies = []proxy{
	{"nginx", "/pay", "server { listen 127.0.0.1:7160; location /pay/ { proxy_pass http://127.0.0.1:7142/; } }"},
	{"haproxy", "/pay", `defaults
    mode http
    timeout connect 5s
    timeout client 50s
    timeout server 50s
listen wallet
    bind 127.0.0.1:7160
    compression algo gzip
    http-request replace-path /pay(/.*) \1
    server only 127.0.0.1:7142
`},
}

func guidesProxies(t *testing.T) []proxy {
	guide, err := os.ReadFile("../../../docs/guides/standbys.md")
	if err != nil {
		t.Fatal(err)
	}
	block := func(start string) string {
		return string(regexp.MustCompile("(?s)```\n(" + start + ".*?)```").FindSubmatch(guide)[1])
	}
	return []proxy{{"nginx", "", block("upstream")}, {"haproxy", "", block("defaults")}}
}

// A front is the wallet of the ledger A, as it is seen through a proxy.
type front struct {
	*pocket.Network
	wallet     *client.Client
	url, token string
}

func behindEach(t *testing.T, proxies []proxy, test func(front)) {
	for _, p := range proxies {
		t.Run(p.program, func(t *testing.T) {
			t.Parallel()
			n := pocket.New(t, local.Options{AutoAccept: true, OpenPayments: true})
			api, token, err := n.Local.API("A")
			n.Check(err)
			address, dir := loopback.Address(t), t.TempDir()
			file := filepath.Join(dir, "settings")
			settings := strings.NewReplacer("127.0.0.1:7160", address, "127.0.0.1:7142", strings.TrimPrefix(api, "http://"), "127.0.0.1:7152", loopback.Address(t)).Replace(p.settings)
			args := []string{"-db", "-f", file}
			if p.program == "nginx" {
				for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
					settings += fmt.Sprintf("%s_temp_path %s;", kind, dir)
				}
				settings = fmt.Sprintf("daemon off; master_process off; pid %s/pid; events {} http { access_log off; %s }", dir, settings)
				args = []string{"-e", "stderr", "-c", file}
			}
			n.Check(os.WriteFile(file, []byte(settings), 0o600))
			program, err := exec.LookPath(p.program)
			if err != nil {
				program = "/usr/sbin/" + p.program // Only root has that folder in its path.
			}
			cmd := exec.CommandContext(t.Context(), program, args...)
			cmd.Stderr = t.Output()
			n.Check(cmd.Start())
			t.Cleanup(func() { _ = cmd.Wait() })
			f := front{Network: n, url: "http://" + address + p.path, token: token}
			f.wallet = client.New(f.url, token)
			f.awaitProxy()
			test(f)
		})
	}
}

func (f front) awaitProxy() {
	f.Eventually("the proxy", func() bool { _, err := f.wallet.Info(f.Context()); return err == nil })
}

func (f front) get(ctx context.Context, path string, header ...string) (*http.Response, error) {
	r, _ := http.NewRequestWithContext(ctx, "GET", f.url+"/v1"+path, nil)
	r.Header.Set("Authorization", "Bearer "+f.token)
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	return http.DefaultClient.Do(r)
}

func (f front) read(path string) (answer struct{ Key, Code string }) {
	response, err := f.get(f.Context(), path)
	f.Check(err)
	defer response.Body.Close()
	f.Check(json.NewDecoder(response.Body).Decode(&answer))
	return answer
}

func TestEveryKeyAndNameComesThroughAProxy(t *testing.T) {
	slow.Test(t)
	behindEach(t, usualProxies, func(f front) {
		ctx := f.Context()
		public, _, _ := ed25519.GenerateKey(nil)
		for _, key := range []string{"b", "a/b", "a//b", "/b", "b/", "a/../b", "../../../../../..", "b/trace", "b/receipt", "-", "%2F", "a b+c;d", "?wait=true#", "é\\\"", "\x00", "\r\n"} {
			pay(f.Network, key, "A:1", "A:2", 1)
			for name, read := range map[string]func(context.Context, string, string) (client.Payment, error){"read": f.wallet.Payment, "wait": f.wallet.Wait, "trace": f.wallet.Trace} {
				if p, err := read(ctx, "A:1", key); p.Key != key || p.State != client.Paid {
					f.Errorf("a %s of %q gets the key %q, %s, and %v", name, key, p.Key, p.State, err)
				}
			}
			direct, err := f.Wallet("A").Receipt(ctx, "A:1", key)
			f.Check(err)
			if receipt, err := f.wallet.Receipt(ctx, "A:1", key); string(receipt) != string(direct) {
				f.Errorf("the receipt of %q is another's, or fails: %v", key, err)
			}

			published := func() (set struct{ Keys []client.Key }) {
				response, err := http.Get(f.url + "/op/accounts/1/jwks.json")
				f.Check(err)
				defer response.Body.Close()
				f.Check(json.NewDecoder(response.Body).Decode(&set))
				return set
			}
			_, err = f.wallet.PublishKey(ctx, "A:1", key, client.Key{Type: "OKP", Curve: "Ed25519", X: base64.RawURLEncoding.EncodeToString(public)})
			if keys := published().Keys; err != nil || len(keys) != 1 || keys[0].ID != key {
				f.Errorf("publishing %q leaves %v, and gets %v", key, keys, err)
			}
			if err := f.wallet.WithdrawKey(ctx, "A:1", key); err != nil || len(published().Keys) != 0 {
				f.Errorf("withdrawing %q leaves it, or fails: %v", key, err)
			}
		}

		pay(f.Network, "2027/01/7", "A:1", "A:2", 1)
		pay(f.Network, "x//y", "A:1", "A:2", 1)
		for _, part := range []string{"", "?wait=true", "/trace"} {
			if got := f.read("/accounts/A:1/payments/" + url.PathEscape("2027/01/7") + part); got.Key != "2027/01/7" {
				f.Errorf("a key in the path, and then %q, gets %+v", part, got)
			}
		}
		if got := f.read("/accounts/A:1/payments/" + url.PathEscape("x//y")); got.Key != "x//y" && got.Code != "malformed" {
			f.Errorf("a key that a proxy may change gets %+v", got)
		}
		if got := f.read("/accounts/A:1/payment/b"); got.Code != "no_such_call" {
			f.Errorf("a wrong path gets %+v", got)
		}
		if _, err := f.wallet.Payment(ctx, "A:1", "never/ordered"); !refused(err, protocol.NotFound) {
			f.Errorf("a free key gets %v", err)
		}
		if err := f.wallet.Accept(ctx, protocol.PaymentID{1}.String()+"."+strings.Repeat("A", 12000)); !refused(err, protocol.NotFound) {
			f.Errorf("the longest ticket, of an unknown offer, gets %v", err)
		}
	})
}

// One key in 64 begins with a slash, if they are in base64.
func TestAPaidKeyInAPathIsNotDeniedThoughAProxyShortensIt(t *testing.T) {
	slow.Test(t)
	behindEach(t, usualProxies, func(f front) {
		for _, key := range []string{"/a+b=", "//c", "///d", "./e", "f/", "g//", "/h/", "i/trace", "j/receipt", "k/parties"} {
			pay(f.Network, key, "A:1", "A:2", 1)
			for _, part := range []string{"", "?wait=true", "/trace", "/receipt"} {
				if got := f.read("/accounts/A:1/payments/" + url.PathEscape(key) + part); got.Code != "" && got.Code != "malformed" {
					f.Errorf("the paid key %q, and then %q, gets %+v", key, part, got)
				}
			}
		}
		for _, free := range []string{"z", "z/receipt", "f", "-?key=c", client.NewKey()} {
			if got := f.read("/accounts/A:1/payments/" + free); got.Code != "not_found" {
				f.Errorf("%q was never ordered, and gets %+v", free, got)
			}
		}
	})
}

func TestAProxyHoldsBackNoEventAndGivesUpOnNoWait(t *testing.T) {
	slow.Test(t)
	behindEach(t, usualProxies, func(f front) {
		ctx := f.Context()
		f.Check(f.wallet.SetAutoAccept(ctx, "A:2", false))
		_, err := f.wallet.Pay(ctx, client.Order{Key: "k", Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1, Deadline: time.Now().Add(10 * time.Minute)})
		f.Check(err)
		events, err := f.get(ctx, "/events", "Accept", "text/event-stream")
		f.Check(err)
		defer events.Body.Close()
		var offer client.Event
		for lines, beats := bufio.NewScanner(events.Body), 0; offer.Payment.State != client.Offered; {
			if !lines.Scan() {
				f.Fatal("the stream has ended", lines.Err())
			} else if data, ok := strings.CutPrefix(lines.Text(), "data: "); ok {
				f.Check(json.Unmarshal([]byte(data), &offer))
			} else if beats++; beats > 240 {
				f.Fatal("the stream shows no offer")
			}
		}

		wait, err := f.get(ctx, "/accounts/A:1/payments/k?wait=true") // Nothing accepts the offer until this has begun to answer.
		f.Check(err)
		defer wait.Body.Close()
		f.Check(f.wallet.Accept(ctx, offer.Payment.ID))
		var p client.Payment
		if err := json.NewDecoder(wait.Body).Decode(&p); wait.StatusCode != http.StatusOK || p.State != client.Paid {
			f.Errorf("a long wait gets %s, the state %q, and %v", wait.Status, p.State, err)
		}
	})
}

func TestAnEventSourceOutlivesAnOutageBehindTheGuidesProxies(t *testing.T) {
	slow.Test(t)
	behindEach(t, guidesProxies(t), func(f front) {
		refuse(f.Network, "before", 1)
		open := func() (*http.Response, error) {
			response, err := f.get(f.Context(), "/events", "Accept", "text/event-stream", "Last-Event-ID", "0")
			if err == nil && response.StatusCode != http.StatusOK {
				f.Fatalf("it is closed for good by %s", response.Status)
			}
			return response, err
		}
		f.Stop("A/wallet")
		f.Eventually("another caller to get 503", func() bool {
			if _, err := open(); err == nil {
				f.Fatal("a stream opens with no wallet")
			}
			response, err := f.get(f.Context(), "/info")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable
		})
		_, _ = open()
		f.Start("A/wallet")
		f.Eventually("the event", func() bool {
			response, err := open()
			if err != nil {
				return false
			}
			defer response.Body.Close()
			for lines := bufio.NewScanner(response.Body); lines.Scan(); {
				if strings.Contains(lines.Text(), "before0") {
					return true
				}
			}
			return false
		})
	})
}

// nginx speaks HTTP/1.0, in which only a length can show that an answer was cut short.
func TestAnExportOverHTTP10SaysHowLongItIs(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	for i := range 20 { // Go gives a short answer its length anyway.
		pay(n, fmt.Sprint(strings.Repeat("k", 100), i), "A:1", "A:2", 1)
	}
	api, token, err := n.Local.API("A")
	n.Check(err)
	conn, err := net.Dial("tcp", strings.TrimPrefix(api, "http://"))
	n.Check(err)
	defer conn.Close()
	fmt.Fprintf(conn, "GET /v1/export HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", token)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	n.Check(err)
	text, err := io.ReadAll(response.Body)
	if n.Check(err); response.ContentLength != int64(len(text)) || strings.Count(string(text), "\nentry,") < 40 || !strings.Contains(string(text), "\ntotal,") {
		t.Errorf("its length is given as %d, and it has %d bytes:\n%s", response.ContentLength, len(text), text)
	}
}
