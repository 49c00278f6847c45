package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/internal/payroll"
)

func readPayroll(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "wages.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	money := currencies{{ID: "kenya", Asset: "KES", Scale: 2}, {ID: "japan", Asset: "JPY"}, {ID: "kuwait", Asset: "KWD", Scale: 3}}
	reader := payroll.Reader{Sender: "kenya:1", Ledgers: money, Amount: func(ledger, text string) (int64, error) { return money.parse(ledger, text) }}
	rows, _, err := reader.Read(path)
	if err != nil {
		return err.Error()
	}
	var read strings.Builder
	for _, row := range rows {
		fmt.Fprintf(&read, "%s %d %s|", row.Receiver, row.Amount, row.Memo)
	}
	return read.String()
}

func TestAPayrollReadsAlikeHoweverItWasSaved(t *testing.T) {
	for _, text := range []string{
		"receiver,amount,memo\nkenya:2,1250.50,\"Jan, Feb\"\njapan:3,18000,\n",
		"\ufeffReceiver;Amount;Memo\r\nkenya:2;1250,50;Jan, Feb\r\njapan:3;18000;\r\n",
		"sep=;\n\"Wages\" for 2027;;\n;;\nRECEIVER;AMOUNT;MEMO\n\nKenya:2;1.250,5;Jan, Feb\n;;\nJAPAN:3;18.000;\n;;\n",
		"name\tmemo\tamount\tpayee\tcurrency\rAmina\tJan, Feb\t1\u202f250,50\t kenya:2\u200b\tkes\rKenji\t\t18 000\tjapan:3\tJPY",
		"receiver, amount, memo\nkenya:2, \"KES 1,250.50\", \"Jan, Feb\"\njapan:3, \"18,000\"\n",
		"to|amount|reference\nkenya:2|1'250.50|Jan, Feb\njapan:3|18'000|\n",
	} {
		if got := readPayroll(t, text); got != "kenya:2 125050 Jan, Feb|japan:3 18000 |" {
			t.Errorf("%q is read as %s", text, got)
		}
	}
}

func TestAPayrollIsNeverGuessedAt(t *testing.T) {
	const header = "receiver,amount\n"
	for text, want := range map[string]string{
		header + "kenya:2,10\nkenya:3,5.50\nTotal,15.50\n":   "kenya:2 1000 |kenya:3 550 |",
		header + "kuwait:2,1.250\nkuwait:3,0.5\n":            "kuwait:2 1250 |kuwait:3 500 |",
		header + "kenya:2,10\nkenya:3,5\n,16\n":              "line 4: it has no receiver",
		header + "kenya:2,12,50\n":                           "line 2 has 3 cells",
		header + "kenya:2,1.250\n":                           `line 2: "1.250" can be read in two ways`,
		"receiver;amount\nkenya:2;1,250\n":                   `line 2: "1,250" can be read in two ways`,
		"to;amount\nkenya:2;1,250\nkenya:3;1.5\nkenya:4;1,5": `line 2: "1,250" can be read in two ways`,
		header + "kenya:2,0.005\n":                           "line 2: 0.005 is finer",
		header + "kenya:2,-5\n":                              "line 2: \"-5\" is not an amount",
		header + "kenya:2,1.25E+03\n":                        "has an exponent",
		header + "\nkenya:2,\n":                              "line 3: it has no amount",
		header + "kenya:a,1\nKENYA:A,1\n":                    "line 3: kenya:A is on line 2 too",
		header + "mars:2,1\n":                                "line 2: the network has no ledger",
		header + "kenya:2,\"1\nkenya:3,1\n":                  "line 2 has a stray quotation mark",
		"receiver,amount (KES)\njapan:2,1\n":                 "line 2: the amount must be in JPY",
		"sender,receiver,amount\nkenya:9,kenya:2,1\n":        "line 2: its sender is",
		"account,payee,amount\nkenya:9,kenya:2,1\n":          "line 1: both",
		"receiver,amount,memo\nkenya:2,12":                   "line 2 stops after 2 of its 3 cells",
		"receiver,amount,memo\nkenya:2,1,caf\xe9\n":          "line 2 is not text in UTF-8",
		"kenya:2,1\n": "it has no header",
		header:        "it has no rows",
	} {
		if got := readPayroll(t, text); !strings.Contains(got, want) {
			t.Errorf("%q gives %q, and not %q", text, got, want)
		}
	}
}

func TestResultsReplaceOnlyResults(t *testing.T) {
	path, results := filepath.Join(t.TempDir(), "wages.csv"), payroll.Reader{}.Results(nil)
	if saveResults(path, results) != nil || saveResults(path, []byte("receiver,amount\n")) != nil || saveResults(path, results) == nil {
		t.Error("results must replace results, and nothing else")
	}
}
