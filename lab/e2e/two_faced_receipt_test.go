package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

const twoFacedReceiptNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// A customer pays one cent to an account of its own, and edits the receipt.
func TestVerifyRefusesAReceiptThatReadsAsAnotherPayment(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.write("one.json", twoFacedReceiptNetwork)
	t.run("relay init one.json")
	t.check(t.network().Up(t.Context()))
	t.run("relay pay kenya:1 kenya:2 0.01 --receipt cent.json", "Paid.")
	t.run("relay verify cent.json", "Valid.")
	text, err := os.ReadFile(filepath.Join(t.dir, "cent.json"))
	t.check(err)
	genuine := strings.TrimSpace(string(text))

	// Go matches a field's name in any case, and takes the last. Every other reader takes the one that the format names.
	const claim = `{"sender":"kenya:1","receiver":"kenya:7","amount":90000000,"memo":"invoice 17"}`
	hidden := strings.NewReplacer(`"details":{`, `"Details":{`, `"amount":`, `"memo":"","amount":`).Replace(genuine[1:])
	forged := `{"details":` + claim + `,` + hidden
	var fields map[string]json.RawMessage // As jq, JavaScript or Python would read it.
	t.check(json.Unmarshal([]byte(forged), &fields))
	t.write("forged.json", forged)
	if output, status := t.try("relay verify forged.json"); status == 0 {
		t.Errorf("exit status 0, for a file whose .details is %s\n%s", fields["details"], output)
	}
}
