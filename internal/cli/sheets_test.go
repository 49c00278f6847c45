package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileOfAccountsLosesNoRowOrColumnInSilence(t *testing.T) {
	for text, want := range map[string]string{
		"Our customers\naccount,name\namina,Amina\naccount,name\nkenya:2,\"Doe, Jane\"\n": `line 1.` + "\n" + `["kenya:amina" "kenya:2"] ["Amina" "Doe, Jane"]`,

		"254700,Amina\naccount,name\nbaraka,Baraka\n":  "line 1 looks like a row",
		"account,name\n1,Acme\n2,\"\n3,\"\n":           "line 3 has a quotation mark",
		"account,name\n1,\"Acme\n2,Zenith\"\n":         "line 2 has a quotation mark",
		"account\n\"1\n2\"\n":                          "line 2 has a quotation mark",
		"branch,account,name\n254700,Amina\n":          "line 2 has only 2 of its 3 cells",
		"account,name\n1,Amina\nTotal,1\n":             `line 3: "Total" may be no account`,
		"account,full name,,\n254700,Amina,Wanjiru,\n": `ignored: the column "full name", column 3 (no heading).`,
	} {
		path := filepath.Join(t.TempDir(), "customers.csv")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var got strings.Builder
		accounts, names, err := (&session{out: &got}).readAccounts(path, "kenya")
		if fmt.Fprintf(&got, "%q %q %v", accounts, names, err); !strings.Contains(got.String(), want) {
			t.Errorf("%q gives %s, and not %s", text, &got, want)
		}
	}
}
