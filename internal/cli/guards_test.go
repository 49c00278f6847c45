package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func (b *bench) want(form, phrase string, succeeds bool) {
	b.Helper()
	if outcome, err := b.run(form); (err == nil) != succeeds || !strings.Contains(outcome, phrase) {
		b.Errorf("%s gives (%v), and not %q:\n%s", form, err, phrase, outcome)
	}
}

func TestStatusAsksTheWalletThatItIsGiven(t *testing.T) {
	newBench(t).want("status --wallet URL", "The wallet of A is up", true)
}

func TestNoCommandReportsWhatItDidNotDo(t *testing.T) {
	b := newBench(t)
	b.want("transfer A:1 A:1 5 --timeout 1s", "that same account", false)
	b.want("issue A:mint 5 --timeout 1s", "that same account", false)
	b.want("admin stop relay-net/nodes/A.operator/node.toml relay-net/nodes/B.operator/node.toml", "B.operator", false)
	b.want("keygen ledger A/misspelt --address 127.0.0.1:9000 --replace NET", "would revoke nothing", false)
	b.want("keygen ledger A/newer --address 127.0.0.1:9000 --replace NET", "from a backup, give the --config", false)
	b.want("up --only 9 --auto-accept=false", "set up otherwise", false)
	b.want("console --listen off", "needs an address", false)
}

func TestAFlagOfAnOperatorsCommandIsNotPassedOver(t *testing.T) {
	b := newBench(t)
	b.want("ledger settle A 0123456789ab --unvouched --timeout 1s", "--unvouched goes with --all", false)
	b.want("archive verify . --trust "+benchID+" --retention=-1h", "--retention cannot be negative", false)
}

func TestALedgersScaleIsRightOrIsAskedFor(t *testing.T) {
	b := newBench(t)
	for asset, unit := range map[string]string{"JPY": "1 JPY", "KES": "0.01 KES", "KWD": "0.001 KWD", "JPY --scale 2": "0.01 JPY", "BTC --scale 0": "1 BTC"} {
		b.want("keygen operator Z/operator --asset "+asset, "in units of "+unit, true)
	}
	for _, asset := range []string{"TZS", "IQD", "XAU", "BTC", "DEM"} {
		b.want("keygen operator Z/operator --asset "+asset, "how many decimal places", false)
	}
	b.want("keygen operator A/operator --asset KES --replace NET", "in units of 0.01 KES", true)
	b.want("keygen operator A/operator --asset KES --scale 0 --replace NET", "cannot be changed", false)
	b.want("keygen operator A/operator --asset USD --replace NET", "cannot be changed", false)
	b.check(os.WriteFile(b.folder+"/network.json", []byte(strings.Replace(benchNetwork, `"scale": 2,`, "", 1)), 0o600))
	b.want("init network.json --net new", "ledger A: say how many decimal places", false)
}

func TestATimeThatIsShownCanBeGivenBack(t *testing.T) {
	b := newBench(t)
	for _, line := range []string{"history A:1", "audit-log A"} {
		shown := regexp.MustCompile(`\d{4}-\S+`).FindString(b.must(line + " --wallet " + b.url))
		if at, err := time.Parse(time.RFC3339, shown); err != nil || !at.Equal(time.Date(2020, 1, 2, 23, 30, 0, 0, time.UTC)) || !strings.HasPrefix(shown, "2020-01-02") {
			t.Errorf("%s shows %q (%v)", line, shown, err)
		}
		b.want("statement A:1 --from "+shown, "from=2020-01-02T23%3A30%3A00Z", true)
		b.check(os.Chdir(b.folder))
	}
	if east := time.Date(2020, 1, 3, 13, 30, 0, 0, time.FixedZone("", 14*3600)); moment(east) != "2020-01-02T23:30:00Z" {
		t.Errorf("%v is shown as %s, on another day than its statement's", east, moment(east))
	}
}

// Every one of these is refused before anything is dialled or listened on.
func TestNoCommandSendsATokenInTheClear(t *testing.T) {
	b := newBench(t)
	for _, line := range []string{"console --listen :0", "console --listen 0.0.0.0:0", "up --console :0", "demo --console :0"} {
		b.want(line, "in the clear", false)
	}
	for allowed, want := range map[bool]string{false: "--plain-http", true: ""} {
		_, err := (&session{walletURL: "http://wallet.example", plainHTTP: allowed}).clientOf("A")
		if (err == nil) != allowed || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("with --plain-http=%v, a wallet on another machine gets %v", allowed, err)
		}
	}
	b.check(os.Chdir(b.folder))
	b.must("init network.json --net far --host *=alpha.example --plain-http")
	far, path := &session{net: "far"}, "far/nodes/A.wallet/node.toml"
	if _, err := far.clientOf("A"); err != nil {
		t.Errorf("a wallet whose file allows plain HTTP gets %v", err)
	}
	text, err := os.ReadFile(path)
	b.check(err)
	b.check(os.WriteFile(path, []byte(strings.Replace(string(text), "plain_http = true", "", 1)), 0o600))
	if _, err := far.clientOf("A"); err == nil || !strings.Contains(err.Error(), "in the clear") {
		t.Errorf("one whose file does not gets %v", err)
	}
}
