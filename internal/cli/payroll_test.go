package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/internal/cli/payroll"
	"example.com/relay/lab/testkit/slow"
)

// readPayroll reads as a dry run does.
func readPayroll(t *testing.T, text string, assets ...string) string {
	return takePayroll(t, text, nil, payrollFlags{dry: true}, assets...)
}

// takePayroll returns the rows that would be paid, or why none would.
func takePayroll(t *testing.T, text string, ask func(string) bool, flags payrollFlags, assets ...string) string {
	path := filepath.Join(t.TempDir(), "wages.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	money := currencies{{ID: "kenya", Asset: "KES", Scale: 2}, {ID: "japan", Asset: "JPY"}, {ID: "kuwait", Asset: "KWD", Scale: 3}, {ID: "mombasa", Asset: "KES"}}
	reader := payroll.Reader{Sender: "kenya:1", Ledgers: money, Assets: assets, Amount: func(ledger, text string) (int64, error) { return money.parse(ledger, text) }}
	sheet, err := reader.Read(path)
	if err == nil {
		err = (&session{out: io.Discard, ask: ask}).confirmTotals(reader, sheet, flags)
	}
	if err != nil {
		return err.Error()
	}
	var read strings.Builder
	for _, row := range sheet.Rows {
		fmt.Fprintf(&read, "%s %d %s|", row.Receiver, row.Amount, row.Memo)
	}
	return read.String()
}

// wantConfirmed holds that a script pays a file of 500 KES only with that total, which its refusal gives.
func wantConfirmed(t *testing.T, text string, assets ...string) {
	t.Helper()
	for total, want := range map[string]string{
		"": "add --total '500.00 KES'", "500.00 KES": paidInKES, "kes 500": paidInKES,
		"500": "add up to", "500 USD": "add up to", "500000 KES": "add up to", "500 KES + 1 JPY": "add up to",
	} {
		if got := takePayroll(t, text, nil, payrollFlags{total: total}, assets...); !strings.Contains(got, want) {
			t.Errorf("with the total %q, %q gives %q, and not %q", total, text, got, want)
		}
	}
}

func TestAPayrollReadsAlikeHoweverItWasSaved(t *testing.T) {
	for _, text := range []string{
		"receiver,amount,memo\nkenya:2,1250.50,\"Jan, Feb\"\njapan:3,18000,\n",
		"\ufeffReceiver;Amount;Memo\r\nkenya:2;1250,50;Jan, Feb\r\njapan:3;18000;\r\n",
		"sep=;\n\"Wages\" for 2027;;\n;;\nRECEIVER;AMOUNT;MEMO\n\nKenya:2;1.250,5;Jan, Feb\n;;\nJAPAN:3;18.000;\n;;\n",
		"name\tmemo\tamount\tpayee\tcurrency\rAmina\tJan, Feb\t1\u202f250,50\t kenya:2\u200b\tkes\rKenji\t\t18 000\tjapan:3\tJPY",
		"receiver, amount, memo\nkenya:2, \"KES 1,250.50\", \"Jan, Feb\"\njapan:3, \"18,000\"\n",
		"receiver,amount,memo,address\nkenya:2,1250.50,\"Jan, Feb\",\"12 Moi Avenue, Floor 3\nNairobi, 00100\"\nreceiver,amount,memo,address\njapan:3,18000,,\n",
		"ALL STAFF,2027\n,name,receiver,amount,Currency Code,memo\n0,BOB,kenya:2,1250.50,KES,\"Jan, Feb\"\n1,RON,japan:3,18000,jpy\n",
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

func wantRead(t *testing.T, files map[string]string, assets ...string) {
	t.Helper()
	for text, want := range files {
		if got := readPayroll(t, text, assets...); !strings.Contains(got, want) {
			t.Errorf("%q gives %q, and not %q", text, got, want)
		}
	}
}

func TestNoRowOfAPayrollChangesAnothersAmount(t *testing.T) {
	slow.Medium(t)
	amounts := []string{"45,000", "45.000", "38,00", "38.00", "38,0000", "1250,500", "1250.500", "0,5", "0.5", "1,250.50", "1.250,50", "1,250,000", "1.250.000", "7"}
	for _, ledger := range []string{"japan", "kenya", "kuwait"} {
		for _, own := range amounts {
			values := map[string]string{}
			for _, other := range amounts {
				for _, layout := range []string{"to,amount\n%s:2,%q\nkuwait:3,%q\n", "to;amount\n%s:2;%s\nkuwait:3;%s\n"} {
					if got := readPayroll(t, fmt.Sprintf(layout, ledger, own, other)); strings.HasPrefix(got, ledger) {
						values[strings.Fields(got)[1]] = other
					}
				}
			}
			if len(values) > 1 {
				t.Errorf("%s on %s has these values, beside these other amounts: %v", own, ledger, values)
			}
		}
	}
	wantRead(t, map[string]string{
		"to;amount\nkenya:2;45,000\nkenya:3;38,00\n":       `line 2: "45,000" can be read in two ways`,
		"to;amount\nkuwait:2;45,000\nkuwait:3;38,00\n":     `line 2: "45,000" can be read in two ways`,
		"to;amount\nkenya:2;45.000\nkenya:3;1250,500\n":    `line 2: "45.000" can be read in two ways`,
		"to;amount\nkenya:2;45,000.00\nkenya:3;38,00\n":    `line 3: "38,00" may have a digit too few`,
		"to;amount\nkenya:2;45,000\nkenya:3;38.50\n":       "kenya:2 4500000 |kenya:3 3850 |",
		"to,amount\nkuwait:2,850.250\nkuwait:3,1250.500\n": "kuwait:2 850250 |kuwait:3 1250500 |",
	})
}

func TestAPayrollLosesNoRow(t *testing.T) {
	const swallowed = "has a quotation mark that takes in"
	wantRead(t, map[string]string{
		"Amina,kenya:2,5\nname,receiver,amount\nOtieno,kenya:4,9\n":       "line 1 looks like a row",
		"kenya:3;700\nreceiver,amount\nkenya:4,9\n":                       "line 1 looks like a row",
		"Wages\nkenya 2,500\nreceiver,amount\nkenya:4,9\n":                "line 2 looks like a row",
		"to,amount,memo\nkenya:2,1,Jan\nkenya:3,2,\"\nkenya:4,3,\"\n":     "line 3 " + swallowed,
		"to;amount;memo\nkenya:3;2; \" \n\nnobody;;\"\n":                  "line 2 " + swallowed,
		"team,to,amount\nSales,kenya:2,1\n\",kenya:3,2\n\",kenya:4,3\n":   "line 3 " + swallowed,
		"to,memo,amount\nkenya:3,\",2\nkenya:4,\",3\n":                    "line 2 " + swallowed,
		"to,amount,memo,team\nkenya:3,2,\",\"\n":                          "line 2 " + swallowed,
		"to,amount,memo\nkenya:3,2,\"Jan\nkenya:4,3,Feb\"\n":              "line 2 " + swallowed,
		"to,amount,memo\nkenya:3,2,Jan\nto,memo,amount\nkenya:4,17,300\n": "line 3 is another header",
	})
}

func TestAPayrollPaysNoPartOrNeighbourOfAnAmount(t *testing.T) {
	wantRead(t, map[string]string{
		"to,amount,memo\nkenya:4,12,500.00\n":           "line 2: its amount could be 12 or 12,500.00",
		"to,amount,memo\njapan:4,18,000\n":              "could be 18 or 18,000",
		"to,amount,memo\nkenya:4,1250,50\n":             "could be 1250 or 1250,50",
		"to,amount,memo\nkenya:4,12,500 USD\n":          "could be 12 or 12,500 USD",
		"to,amount,memo\nkenya:4,12,500 KShs\n":         "could be 12 or 12,500 KShs",
		"to,amount,memo\njapan:4,18,000円\n":             "could be 18 or 18,000円",
		"to,amount,memo\nkenya:4,12,500 (KES)\n":        "could be 12 or 12,500 (KES)",
		"to,amount,memo\nkenya:4,12,500\u00a0KShs\n":    "could be 12 or 12,500",
		"to,amount,memo\nkenya:4,12,500 only\n":         "could be 12 or 12,500 only",
		"to,amount,memo\nkenya:4,12,500 for May 2027\n": "could be 12 or 12,500 for",
		"to,amount,team,memo\nkenya:4,KES 12,500,HR\n":  "could be KES 12 or KES 12,500",
		"to,amount,,\njapan:4,1,25,000\n":               "could be 1 or 1,25,000",
		"to,number,amount,memo\nkenya:4,500,1001\n":     "line 2 has only 3 of its 4 cells",
		"to,amount,memo\nkenya:4,\"12\",500\n":          "kenya:4 1200 500|",
		"to,amount,memo\n\nkenya:4,12, \"500\"\n":       "kenya:4 1200 500|",
		"to,amount,memo\njapan:4,12.00,500\n":           "japan:4 12 500|",
		"to,amount,memo\nkenya:4,1200,501\n":            "kenya:4 120000 501|",
		"to,amount,memo\nkenya:4,500,2027\n":            "kenya:4 50000 2027|",
		"to,amount,memo\nkenya:4,500,160 hours\n":       "kenya:4 50000 160 hours|",
		"amount,memo,to\n12,500,kenya:4\n":              "kenya:4 1200 500|",
		"to;amount;memo\nkenya:4;12;500\n":              "kenya:4 1200 500|",
	})
}

func TestAPayrollInAnotherCurrencyIsRefusedWhereverItSaysSo(t *testing.T) {
	const refused = "the amount must be in KES"
	wantRead(t, map[string]string{
		"to,amount,Currency Code\nkenya:2,500,USD\n":           refused,
		"to,amount,Pay CCY\nkenya:2,500,greenbacks\n":          refused,
		"to,amount,\nkenya:2,500,usd\n":                        refused,
		"to,unit,amount\nkenya:2,US$,500\n":                    refused,
		"to,amount,memo\nkenya:2,500,USD\n":                    refused,
		"Wages in US dollars\nto,amount\nkenya:2,500\n":        refused,
		"Wages ($)\nto,amount\nkenya:2,500\n":                  refused,
		"Wages in CAD for May\nto,amount\nkenya:2,500\n":       refused,
		"Wages (amounts in USD)\nto,amount\nkenya:2,500\n":     refused,
		"Wages in KES\nto,amount\nkenya:2,500\n":               "kenya:2 50000 |",
		"to,amount,asset,home currency\nkenya:2,500,KES,USD\n": "kenya:2 50000 |",
	})
}
