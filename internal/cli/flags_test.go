package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
)

// forms has each way to call each command that has flags. A word in capitals is a placeholder.
var forms = []string{
	"init network.json --net new --first-port 9000", "init network.json --net new --first-port 9000 --host *=alpha.example",
	"status --wallet URL", "status A:1 k --wallet URL", "status A:1 k",
	"pay A:1 A:2 5 --key k --wallet URL", "pay A:1 A:2 --send 5 --key k --wallet URL", "pay A:1 A:2 --quote q --key k --wallet URL",
	"pay A:1 --file wages.csv --key k --wallet URL", "quote A:1 A:2 5 --wallet URL", "return A:1 ID 5 --key k --wallet URL",
	"check-name A:1 A:2 Amina", "balance A:1", "history A:1", "statement A:1", "offers A:1", "accept A:1 0", "decline A:1 0", "auto-accept A:1 on",
	"receipt A:1 k", "suspended A", "confirm A freezes", "accounts list A", "accounts open A:1", "accounts rename A:1", "accounts freeze A:1",
	"accounts unfreeze A:1", "accounts close A:1", "accounts reopen A:1", "deposit A:1 5 --key k", "withdraw A:1 5 --key k",
	"fees list A", "fees set A --fixed 5", "tokens issue A till --scopes read", "tokens list A", "tokens revoke A till", "parties A:1 ID", "export A", "audit-log A",
	"find A:1 ID", "counterparties connectors A", "counterparties transit A", "travel-rule identify A:1 amina.json", "travel-rule show A:1", "travel-rule require A", "travel-rule export A",
	"desk treasury K", "desk payments K A", "desk wallets K", "desk pay K A B:K 5 --key k", "desk pay K A B:K --send 5 --key k",
	"liquidity K", "liquidity DESK", "desk prices K", "desk prices DESK", "desk feed K A B 3/2", "desk transfer K A:1 5 --key k", "desk trades K", "desk profit K", "desk profit K --csv",
	"keygen operator Z/operator --asset KES", "keygen ledger A/9 --address 127.0.0.1:9000 NET", "keygen notary Z --address 127.0.0.1:9000",
	"keygen connector Z --address 127.0.0.1:9000 --trust N --f 0 NET", "keygen standby K/standby --address 127.0.0.1:9000 --replace NET",
	"keygen standby K/2 --address 127.0.0.1:9000 --config DESK NET",
	"keys change DESK --identities relay-net/identities", "keys change DESK --stolen 1h --identities relay-net/identities", "keys sign K NET",
	"directory --directory relay-net/directory.json", "directory --config DESK", "directory remove K NET", "directory add entry.json NET",
	"directory pin trust.toml N --f 0 --directory relay-net/directory.json",
	"admin status DESK", "admin wait DESK", "admin reload DESK", "admin may-stop DESK",
}

// elsewhere has the commands that need real nodes or their data. Some other test must give each of their flags.
var elsewhere = regexp.MustCompile(`^(demo|up|console|verify|open|issue|redeem|transfer|book|bank|archive|ledger|notary|connector|wallet|gateway|completion|admin (drained|stop|wind-up))\b`)

// harmless has the flags that may leave a form's outcome as it is, with the reason.
var harmless = map[string]string{
	"receipt --json":     "It prints JSON anyway.",
	"parties --json":     "It prints JSON anyway.",
	"pay --retry-failed": "No row has failed.",
	"--plain-http":       "It allows what a wallet on this machine does not need.",
}

func eachFlag(cmd *cobra.Command, do func(*pflag.Flag)) {
	cmd.LocalFlags().VisitAll(do)
	cmd.InheritedFlags().VisitAll(do)
}

func nameOf(cmd *cobra.Command) string {
	_, name, _ := strings.Cut(cmd.CommandPath(), " ")
	return name
}

func TestEveryCommandsFlagsAreTried(t *testing.T) {
	root, tried := rootCommand(new(bool)), map[*cobra.Command]bool{}
	for _, form := range forms {
		cmd, _, _ := root.Find(strings.Fields(form))
		tried[cmd] = true
	}
	var tests []byte
	for _, folder := range []string{"../../lab", "../../examples", "../../docs/guides", ".."} { // Tests follow the guides' commands.
		_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
			if regexp.MustCompile(`(_test\.go|\.py|/run|guides/.*\.md)$`).MatchString(path) {
				text, _ := os.ReadFile(path)
				tests = append(tests, text...)
			}
			return nil
		})
	}
	var walk func(*cobra.Command)
	walk = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			walk(cmd)
			name := nameOf(cmd)
			eachFlag(cmd, func(f *pflag.Flag) {
				switch {
				case tried[cmd], cmd.HasSubCommands() && !strings.Contains(cmd.Use, " "), strings.HasPrefix(name, "completion"):
				case !elsewhere.MatchString(name):
					t.Errorf("%s has --%s, and no form", name, f.Name)
				case !bytes.Contains(tests, []byte("--"+f.Name)):
					t.Errorf("no test gives --%s, which %s has", f.Name, name)
				}
			})
		}
	}
	walk(root)
}

// Whatever flag is added to a form must change what the command prints, sends or writes. A refusal counts.
func TestNoFlagIsIgnored(t *testing.T) {
	slow.Test(t)
	b := newBench(t)
	for _, form := range forms {
		cmd, _, _ := rootCommand(new(bool)).Find(strings.Fields(form))
		plain, err := b.run(form)
		if again, _ := b.run(form); err != nil || again != plain {
			t.Errorf("%s must succeed, and do the same each time (%v):\n%s\n%s", form, err, plain, again)
			continue
		}
		eachFlag(cmd, func(f *pflag.Flag) {
			if f.Deprecated != "" || harmless[nameOf(cmd)+" --"+f.Name] != "" || cmd.Flag("wallet") != nil && harmless["--"+f.Name] != "" { // Package pflag says that of the first.
				return
			}
			probe := fmt.Sprintf("--%s=%s", f.Name, otherValue(f, form))
			if outcome, _ := b.run(form + " " + probe); outcome == plain {
				t.Errorf("%s: %s is ignored", form, probe)
			}
		})
	}
}

func otherValue(f *pflag.Flag, form string) string {
	switch kind := f.Value.Type(); {
	case f.Name == "timeout":
		return "1ns"
	case kind == "bool":
		return fmt.Sprint(f.DefValue == "false" && !slices.Contains(strings.Fields(form), "--"+f.Name))
	case kind == "duration":
		return "7h"
	case kind == "time":
		return "2020-02-03"
	case strings.Contains(kind, "int"):
		return "1"
	}
	return "7"
}

// A bench has a network's folder, and one server that stands for all its nodes and notes what it is asked.
type bench struct {
	*testing.T
	folder, url string
	mu          sync.Mutex
	asked       []string
	offerEnds   string
}

const benchNetwork = `{"format": 1, "bounds": {}, "notaries": [{"id": "N"}], "trust": {"all": {"notaries": ["N"], "f": 0}},
 "ledgers": [{"id": "A", "asset": "KES", "scale": 2, "replicas": 1, "trust": "all"}, {"id": "B", "asset": "JPY", "replicas": 1, "trust": "all"}],
 "connectors": [{"id": "K", "accounts": {"A": 1, "B": 1}, "trust": "all", "pairs": [{"from": "A", "to": "B", "rate": [1, 1]}]}]}`

func newBench(t *testing.T) *bench {
	b := &bench{T: t, folder: t.TempDir()}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	t.Chdir(b.folder)
	t.Setenv("RELAY_NET", "")
	b.url = server.URL
	b.check(os.WriteFile("network.json", []byte(benchNetwork), 0o600))
	b.check(os.WriteFile("wages.csv", []byte("receiver,amount\nA:2,5\n"), 0o600))
	b.check(os.WriteFile("amina.json", []byte(`{"originator": {"name": "Amina"}}`), 0o600))
	b.must("init network.json")
	b.check(os.WriteFile("entry.json", []byte(b.must("keygen notary M --address 127.0.0.1:9000")), 0o600))
	settings, err := config.ReadSettings("relay-net/nodes/K/node.toml")
	b.check(err)
	settings.Admin.Listen = server.Listener.Addr().String()
	b.check(settings.Write(settings.Path))
	return b
}

func (b *bench) check(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func (b *bench) must(line string) string {
	out, _, err := execute(b.Context(), line)
	b.check(err)
	return out
}

func execute(ctx context.Context, line string) (out, warnings string, _ error) {
	var stdout, stderr strings.Builder
	root := rootCommand(new(bool))
	root.SetArgs(strings.Fields(line))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	err := root.ExecuteContext(ctx)
	return stdout.String(), stderr.String(), err
}

var (
	random   = regexp.MustCompile(`[\w+/=-]{32,}`)
	micros   = regexp.MustCompile(`\b\d{16}\b`)
	instants = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+(Z|[+-][\d:]+)`)
)

// run returns all that a command does in a fresh copy of the folder, less what is random. A time counts by the hours until it.
func (b *bench) run(form string) (string, error) {
	copied := filepath.Join(filepath.Dir(b.folder), "copy")
	b.check(os.Chdir(b.folder))
	b.check(os.RemoveAll(copied))
	b.check(exec.Command("cp", "-Rp", b.folder, copied).Run())
	b.check(os.Chdir(copied))
	b.mu.Lock()
	if b.asked, b.offerEnds = nil, "paid"; strings.HasPrefix(form, "decline") {
		b.offerEnds = "refunded"
	}
	b.mu.Unlock()
	if cmd, _, _ := rootCommand(new(bool)).Find(strings.Fields(form)); cmd.Flag("wallet") != nil && !strings.Contains(form, "URL") {
		form = strings.Replace(form, nameOf(cmd), nameOf(cmd)+" --wallet URL", 1)
	}
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute) // A command that is wrongly let through may serve for ever.
	defer cancel()
	out, warnings, failure := execute(ctx, strings.NewReplacer(
		"URL", b.url, "ID", benchID, "DESK", "relay-net/nodes/K/node.toml", "NET", "--identities relay-net/identities --directory relay-net/directory.json",
	).Replace(form))
	b.mu.Lock()
	defer b.mu.Unlock()
	outcome := fmt.Sprintln(out, warnings, failure, b.asked)
	b.check(filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		now, _ := os.ReadFile(path)
		if before, missing := os.ReadFile(filepath.Join(b.folder, path)); !bytes.Equal(now, before) || os.IsNotExist(missing) {
			if outcome += path + "\n"; strings.HasSuffix(path, ".toml") || strings.HasSuffix(path, ".csv") {
				outcome += string(now)
			}
		}
		return err
	}))
	outcome = micros.ReplaceAllStringFunc(random.ReplaceAllString(outcome, "#"), func(text string) string {
		n, _ := strconv.ParseInt(text, 10, 64)
		return moment(time.UnixMicro(n))
	})
	return instants.ReplaceAllStringFunc(outcome, func(text string) string {
		at, _ := time.Parse(time.RFC3339, text)
		if at.Year() < 2021 {
			return text
		}
		return time.Until(at).Round(time.Hour).String()
	}), failure
}

var benchID = strings.Repeat("0", 64)

func (b *bench) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.asked = append(b.asked, fmt.Sprintln(r.Method, r.URL, string(body)))
	payment := `{"id": "` + benchID + `", "key": "k", "sender": "A:3", "receiver": "A:1", "amount": 500, "state": "paid", "incoming": true, "updated": "2020-01-02T23:30:00Z"}`
	ordered := slices.ContainsFunc(b.asked, func(asked string) bool { return strings.HasPrefix(asked, "POST /v1/payments") })
	switch is := func(pattern string) bool {
		return regexp.MustCompile(pattern).MatchString(r.Method + " " + r.URL.RequestURI())
	}; {
	case is(`/info$`):
		fmt.Fprint(w, `{"ledger": "A", "ready": true, "ledgers": [{"id": "A", "asset": "KES", "scale": 2}]}`)
	case is(`GET /v1/payments/0+`):
		fmt.Fprint(w, "["+payment+"]")
	case is(`GET /v1/treasury$`):
		fmt.Fprint(w, `[]`)
	case is(`/payments/[^/]+$|payments/k/parties|0/parties$`) && !ordered:
		http.Error(w, `{"code": "not_found"}`, http.StatusNotFound)
	case is(`/events`):
		fmt.Fprintf(w, "data: {\"payment\": %s}\n\n", strings.Replace(payment, "paid", b.offerEnds, 1))
	case is(`/offers\?`):
		fmt.Fprint(w, "["+payment+"]")
	case is(`/history|/treasury/A/payments`):
		fmt.Fprintf(w, `{"events": [{"payment": %s}, {"payment": %[1]s}]}`, payment)
	case is(`/audit`):
		fmt.Fprint(w, `{"entries": [{"time": "2020-01-02T23:30:00Z"}, {}]}`)
	case is(`/payments|/received/`):
		fmt.Fprint(w, payment)
	case is(`/confirm`):
		fmt.Fprint(w, 1)
	case is(`GET .*/suspended`):
		fmt.Fprint(w, `{"items": [{"id": "freezes"}]}`)
	case is(`/prices|/profit|/tariffs|/fees|GET /v1/tokens`):
		fmt.Fprint(w, `[]`)
	default:
		fmt.Fprint(w, `{"available": 100000, "amount": 500, "cost": 500, "result": "match", "connector": {}}`)
	}
}
