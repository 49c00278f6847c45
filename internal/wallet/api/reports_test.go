package api_test

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// archiveAll puts all that ledger A has so far into its archive alone, and then gives it its usual horizon back.
func archiveAll(n *pocket.Network) {
	usual := n.Nodes["A/0"].Config.Horizon
	n.Restart("A/0", func(node *pocket.Node) { node.Config.Horizon.Duration = time.Second })
	n.Forget("A")
	n.Restart("A/0", func(node *pocket.Node) { node.Config.Horizon = usual })
}

// issue gives an account a record that has no deadline to outlast, and so is soon archived.
func issue(n *pocket.Network, account string, amount protocol.Amount) {
	if reply := n.Operate("A", &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, client.NewKey()), Payee: account, Amount: amount}); reply.Refusal != protocol.OK {
		n.Fatal(reply.Refusal)
	}
}

// getAsNginx asks A's wallet in HTTP/1.0.
func getAsNginx(n *pocket.Network, path string) string {
	api, token, err := n.Local.API("A")
	n.Check(err)
	conn, err := net.Dial("tcp", strings.TrimPrefix(api, "http://"))
	n.Check(err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "GET %s HTTP/1.0\r\nHost: wallet\r\nAuthorization: Bearer %s\r\n\r\n", path, token)
	n.Check(err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	n.Check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	n.Check(err)
	return string(body)
}

func TestAQuietArchivedPeriodHasItsBalancesBehindAProxy(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	archiveAll(n) // So that the period is not in the first volume.
	issue(n, "1", 30_000)
	from := time.Now()
	issue(n, "2", 1)
	until := time.Now()
	archiveAll(n)
	period := url.Values{"balances": {"true"}, "from": {from.Format(time.RFC3339Nano)}, "until": {until.Format(time.RFC3339Nano)}}
	if got := getAsNginx(n, "/v1/accounts/A:1/statement?"+period.Encode()); strings.Count(got, ",1300.00,") != 2 {
		t.Errorf("the account had 1300.00 throughout:\n%s", got)
	}
}

func TestNoReportIsGivenOfAPeriodThatEndsBeforeItBegins(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, ctx, until := n.Wallet("A"), t.Context(), time.Now()
	pay(n, "between", "A:1", "A:2", 30_000)
	from := time.Now()
	_, search := a.Search(ctx, "A:1", client.Filter{From: from, Until: until}, 0)
	for name, err := range map[string]error{
		"a statement":            a.FullStatement(ctx, "A:1", from, until, io.Discard),
		"an export":              a.Export(ctx, client.Period{From: from, Until: until}, io.Discard),
		"the regulator's export": a.TravelRuleExport(ctx, from, until, io.Discard),
		"a search":               search,
	} {
		if wallet.RefusalOf(err) != "malformed" {
			t.Errorf("%s gets %v", name, err)
		}
	}
}

func TestASearchFindsWhatIsAtHandThoughAVolumeIsAway(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	issue(n, "1", 1)
	archiveAll(n)
	n.MoveVolumes("A")
	const payments = 70 // More than a page.
	for i := range int64(payments) {
		pay(n, client.NewKey(), "A:1", "A:2", 100+i)
	}
	for filter, want := range map[client.Filter]int{{Counterparty: "A:2"}: payments, {Least: 169}: 1, {Least: 170}: 0} {
		page, err := n.Wallet("A").Search(t.Context(), "A:1", filter, 0)
		found := len(page.Events)
		for ; err == nil && page.Before != 0; found += len(page.Events) {
			page, err = n.Wallet("A").Search(t.Context(), "A:1", filter, page.Before)
		}
		if found != want || wallet.RefusalOf(err) != "archived" {
			t.Errorf("%+v finds %d of %d, and ends with %v", filter, found, want, err)
		}
	}
}

func TestTheRegulatorsExportKeepsTheValuesOfPartyData(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	const parties = `{"originator":{"address":"Nairobi;+254700000001","name":"a\\;=b; @c"}}`
	settle(n, n.Wallet("A"), client.Order{Key: "k", Sender: "A:1", Receiver: "A:2", Amount: 7, MaxCost: 7, Parties: parties})
	var text strings.Builder
	n.Check(n.Wallet("A").TravelRuleExport(t.Context(), time.Time{}, time.Time{}, &text))
	rows, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
	n.Check(err)
	cell := rows[1][slices.Index(rows[0], "parties")]
	var got, want any
	n.Check(json.Unmarshal([]byte(parties), &want))
	if err := json.Unmarshal([]byte(cell), &got); err != nil || !reflect.DeepEqual(got, want) || strings.Contains(cell, ";+") {
		t.Errorf("it has %s (%v)", cell, err)
	}
}

func TestAFilterByAmountFindsARefundedPayment(t *testing.T) {
	bugs.Open(t, 5280, bugs.Always)
	n := pocket.New(t, local.Options{})
	p := settle(n, n.Wallet("A"), client.Order{Key: "rent", Sender: "A:1", Receiver: "B:2", Amount: 1500, MaxCost: 2000, Deadline: time.Now().Add(5 * time.Second)})
	if p.State != client.Refunded {
		t.Fatalf("a payment that nobody accepts ends as %+v", p)
	}
	for filter, want := range map[client.Filter]int{{Least: 1000, Most: 2000}: 1, {Most: 5}: 0} {
		if page, err := n.Wallet("A").Search(t.Context(), "A:1", filter, 0); err != nil || len(page.Events) != want {
			t.Errorf("from %d to %d it finds %d payments (%v)", filter.Least, filter.Most, len(page.Events), err)
		}
	}
}

func TestAReportOverAMissingVolumeSaysWhyItFails(t *testing.T) {
	bugs.Open(t, 5441, bugs.Always)
	n := pocket.New(t, local.Options{AutoAccept: true})
	replica := n.Nodes["A/0"]
	for range 3 {
		archiveAll(n)
	}
	folder := replica.Config.ArchiveFolder()
	volumes, err := segment.NewArchive(replica.Disk, folder, "").Volumes()
	n.Check(err)
	n.Check(replica.Disk.Rename(folder+"/"+volumes[1].Name, "/tape"))
	if err := n.Wallet("A").Statement(t.Context(), "A:9", time.Time{}, time.Time{}, io.Discard); wallet.RefusalOf(err) != "archived" {
		t.Errorf("the statement ends with %v", err)
	}
}

func TestAKeyInAPathIsNeverTakenForAnother(t *testing.T) {
	bugs.Open(t, 6180, bugs.Always)
	behindEach(t, usualProxies, func(f front) {
		pay(f.Network, "x/../b", "A:1", "A:2", 1)
		if got := f.read("/accounts/A:1/payments/" + url.PathEscape("x/../b")); got.Code == "not_found" {
			f.Errorf("a paid key gets %+v", got)
		}
		pay(f.Network, "a", "A:1", "A:2", 1)
		if got := f.read("/accounts/A:1/payments/" + url.PathEscape("/a")); got.Code == "" {
			f.Errorf("the key /a was never ordered, and gets %+v", got)
		}
	})
}

func TestTheAuditLogHasARevocationThatWasMadeOnAShortDisk(t *testing.T) {
	bugs.Open(t, 6240, bugs.Always)
	n := pocket.New(t, local.Options{})
	a, ctx := n.Wallet("A"), t.Context()
	_, err := a.IssueToken(ctx, client.TokenRequest{Name: "teller", Scopes: []client.Scope{client.MayCash}})
	n.Check(err)
	n.RunShort("A")
	n.Check(a.RevokeToken(ctx, "teller"))
	log, err := a.Audit(ctx, 0)
	if n.Check(err); !strings.Contains(fmt.Sprint(log), "revoke-token") {
		t.Errorf("the log is %+v", log)
	}
}
