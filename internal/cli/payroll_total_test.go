package cli

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

func TestAPayrollThatIsNotUnderstoodNeedsItsTotal(t *testing.T) {
	for _, text := range []string{
		"to,amount,name /1000\nkenya:2,500,Amina\n",
		"Acme Ltd\nto,amount,memo\nkenya:2,500,Invoice 2231\n",
	} {
		wantConfirmed(t, text)
	}
}

func TestAUnitBesideANameNeedsTheTotal(t *testing.T) {
	for _, cells := range []string{"name\nkenya:2,500,Amina (USD)", "name\nkenya:2,500,Amina (kwa pauni)", "name\nkenya:2,500,Amina $", "employee\nkenya:2,500,Amina - paid in dollars",
		"branch\nkenya:2,500,USD", "account name\nkenya:2,500,AMINA YUSUF USD", "team\nkenya:2,500,thousands"} {
		wantConfirmed(t, "to,amount,"+cells+"\n")
	}
	for _, name := range []string{"Yen", "BOB RAND", "Ang Lee", "Lira O'Neil-Franc", "Maria da Silva", "E0012", "山田 太郎", "Amina KES"} {
		if got := takePayroll(t, "to,amount,name\nkenya:2,500,"+name+"\n", nil, payrollFlags{}); !strings.HasPrefix(got, paidInKES) {
			t.Errorf("with the name %q it is read as %s", name, got)
		}
	}
}

func TestAPayrollIsNotPaidAgainstItsLineOfTotals(t *testing.T) {
	wantRead(t, map[string]string{
		"to,amount,currency\nkenya:2,500,\nTotal,500,USD\n": "line 3: " + notKES,
		"to,amount,memo\nkenya:2,500,\nTotal,500,USD\n":     "line 3: " + notKES,
		"to,amount,currency\nkenya:2,500,\nTotal,500,KES\n": paidInKES,
	})
	wantConfirmed(t, "to,amount,name\nkenya:2,500,Amina\nTotal,500,USD\n")
}

func TestTheTotalThatARefusalPrintsIsTaken(t *testing.T) {
	most := client.Decimal(int64(protocol.MaxAmount), 0)
	for rows, total := range map[string]string{
		"kenya:2,1250.50\njapan:3,18000\n":             "18000 JPY + 1250.50 KES",
		"kuwait:2,5\n":                                 "5.0000 KWD",
		"mombasa:2,5\nkenya:2,0.25\n":                  "5.25 KES",
		"japan:2," + most + "\njapan:3," + most + "\n": fmt.Sprint(2*uint64(protocol.MaxAmount), " JPY"),
	} {
		text := "Acme\nto,amount\n" + rows
		if got := takePayroll(t, text, nil, payrollFlags{}); !strings.HasSuffix(got, "add --total '"+total+"'") {
			t.Errorf("%q gives %q, and not the total %s", text, got, total)
		}
		if got := takePayroll(t, text, nil, payrollFlags{total: total}); got != readPayroll(t, text) {
			t.Errorf("with its own total, %q gives %q", text, got)
		}
	}
}

func TestAtATerminalAPayrollIsPaidOnlyOnAYes(t *testing.T) {
	for typed, paid := range map[string]bool{"y\n": true, " YES \r\n": true, "\n": false, "": false, "n\n": false, "yes, in USD\n": false} {
		var shown strings.Builder
		ask := func(question string) bool { return askYes(t.Context(), strings.NewReader(typed), &shown, question) }
		if got := takePayroll(t, "Acme\nto,amount\nkenya:2,500\njapan:3,7\n", ask, payrollFlags{}); strings.HasPrefix(got, paidInKES) != paid {
			t.Errorf("after %q it gives %s", typed, got)
		}
		for _, want := range []string{`"Acme" on line 1`, "2 rows", "7 JPY + 500.00 KES"} {
			if !strings.Contains(shown.String(), want) {
				t.Errorf("the question lacks %s: %s", want, &shown)
			}
		}
	}
}

func TestAnOrdinaryPayrollNeedsNoTotal(t *testing.T) {
	for _, text := range []string{
		"receiver,amount,memo\nkenya:2,500,January\njapan:3,18000,January\n",
		"receiver,amount,memo\nkenya:2,500,Wages in KES\njapan:3,18000,Wages in JPY\n",
		"Wages for January 2027\nname,receiver,amount (KES),memo\nLi Yuan,kenya:2,500,Salary 2027-01\n",
	} {
		if got := takePayroll(t, text, nil, payrollFlags{}); !strings.HasPrefix(got, paidInKES) {
			t.Errorf("%q is read as %s", text, got)
		}
	}
}

func TestNoStrayWordInAPayrollIsPassedOver(t *testing.T) {
	random, letters := rand.New(rand.NewPCG(1, 2)), []rune("bcdjkqxzéжシ円³^/×$£0")
	for _, text := range []string{
		"Wages @\nto,amount\nkenya:2,500\n", "to (@),amount\nkenya:2,500\n", "to,amount (@)\nkenya:2,500\n", "to,amount,memo (@)\nkenya:2,500,\n",
		"to,amount,@\nkenya:2,500,\n", "to,amount,\nkenya:2,500,@\n", "to,amount,memo\nkenya:2,500,@\n", "to,amount,currency\nkenya:2,500,@\n",
		"to,amount\nkenya:2,500 @\n", "to,amount\nkenya:2,500\n@\n", "to,amount,memo\nkenya:2,500,\nTotal,500,@\n", "to,amount,currency\nkenya:2,500,\nTotal,500,@\n",
		"to,amount,sender\nkenya:2,500,\nTotal,500,@\n", "to,amount,name\nkenya:2,500,Amina\nTotal,500,@\n", "to,amount,name (@)\nkenya:2,500,Amina\n",
		"to,amount\nkenya:2,500\nto,amount (@)\nkenya:3,500\n", "to,amount,memo\nkenya:2,500,\nto,amount,memo (@)\nkenya:3,500,\n",
	} {
		for range 50 {
			word := []rune{'x'}
			for range 1 + random.IntN(4) {
				word = append(word, letters[random.IntN(len(letters))])
			}
			spoilt := strings.Replace(text, "@", string(word), 1)
			if got := takePayroll(t, spoilt, nil, payrollFlags{}); strings.HasPrefix(got, paidInKES) {
				t.Errorf("%q is read as %s", spoilt, got)
				break
			}
		}
	}
}
