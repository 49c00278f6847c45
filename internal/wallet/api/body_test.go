package api

import (
	"encoding/csv"
	"regexp"
	"strings"
	"testing"

	"example.com/relay/client"
)

func TestABadBodyIsExplainedInTheCallersTerms(t *testing.T) {
	const good = `{"sender": "A:1", "receiver": "B:1", "amount": 5}`
	for body, want := range map[string]string{
		"\ufeff" + `{"orders": [` + good + `]}`:                "",
		`{"orders": [` + good + `, {"amount": 1.5}]}`:          "orders[1]: amount must be a whole number",
		`{"orders": [` + good + `, {"amount": "5"}]}`:          "not a JSON string",
		`{"orders": [{"amount": 99999999999999999999}]}`:       "at most 9007199254740991",
		`{"orders": [` + good + `, {}, {"amuont": 5}]}`:        `orders[2]: unknown field "amuont"`,
		`{"orders": [` + good + `, {"key": "a", "key": "b"}]}`: "orders[1]",
		`{"orders": [{"deadline": "tomorrow"}]}`:               "orders[0]: deadline must be an RFC 3339 time",
		`{"orders": [{"deadline": 5}]}`:                        "orders[0]: deadline must be an RFC 3339 time",
		`{"orders": [7]}`:                                      "orders[0]: it must be an object",
		`{"accept": "x"}`:                                      "accept must be an array",
		`[]`:                                                   "it must be an object",
		`{} }`:                                                 "goes on after",
		`{"orders": [`:                                         "stops before",
		``:                                                     "it is empty",
	} {
		err := decodeBody([]byte(body), new(client.Batch))
		if err == nil != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gets %v, want %q", body, err, want)
		}
		if err != nil && regexp.MustCompile(`Go |int64|client\.|Time\.|json:`).MatchString(err.Error()) {
			t.Errorf("%s gets words of Go's: %v", body, err)
		}
	}
}

func TestTheSchemeOfATokenMayBeInAnyCase(t *testing.T) {
	for _, header := range []string{"Bearer t", "bearer t", "BEARER  t"} {
		if token := bearer(header); token != "t" {
			t.Errorf("%q gives %q", header, token)
		}
	}
}

func TestAStatementHasNoFormulaHoweverItsLinesAreSplit(t *testing.T) {
	for _, memo := range []string{"x;=1+1;", "=1+1", " @a", "a,=1", "x\t+1", "x\n-1", "x\r=1", `x;"=1+1";`, "x;;=1; =2", "\t=1", "＝1", "plain; text, 1-2"} {
		line := (&statement{account: client.Account{Asset: "USD"}}).line(&client.Payment{State: client.Paid, Key: memo, Memo: memo, Amount: 5}, memo)
		for _, separator := range ",;\t" {
			reader := csv.NewReader(strings.NewReader(strings.ReplaceAll(line, "\r", "\n")))
			reader.Comma, reader.LazyQuotes, reader.FieldsPerRecord = separator, true, -1
			rows, err := reader.ReadAll()
			if err != nil {
				t.Fatal(err)
			}
			for _, row := range rows {
				for _, cell := range row {
					if strings.IndexAny(strings.TrimLeft(cell, " "), "=+-@＝") == 0 {
						t.Errorf("split at %q, the memo %q gives the cell %q", separator, memo, cell)
					}
				}
			}
		}
		row, err := csv.NewReader(strings.NewReader(line)).Read()
		if err != nil || len(row) != 17 || strings.ReplaceAll(row[8], "'", "") != memo {
			t.Errorf("the memo %q is read back as %q: %v", memo, row, err)
		}
	}
}
