package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/relay/lab/bugs"
)

const notKES, paidInKES = "the amount must be in KES", "kenya:2 50000 "

func TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused(t *testing.T) {
	for want, titles := range map[string][]string{
		notKES: {
			"Wages in Ugandan shillings", "Wages in Ethiopian birr", "Naira payroll", "January (South African rand)", "All amounts in greenbacks",
			"Figures in thousands", "Currency: CAD, January 2027", "Currency: loonies", "Wages in CAD - January", "Wages_USD_2027", "cad wages", "Staff in ALL",
			"Salaries in Japanese Yen", "Sterling payroll", "January wages (Rand)",
		},
		paidInKES: {
			"Wages in Kenyan shillings", "ALL STAFF", "Staff in Nairobi", "Wages paid in January (draft)", "Payroll in Q1", "Prepared by Mark Rand and Bob", "Currency: KES, January 2027",
			"Wages in kes for all", "Salaries in 2027", "Acme real estate", "Salaries in 2027 for Mombasa",
		},
	} {
		for _, title := range titles {
			wantRead(t, map[string]string{title + "\nto,amount\nkenya:2,500\n": want})
		}
	}
}

func TestAPayrollWhoseTitleNamesACurrencyInAnotherLanguageIsRefused(t *testing.T) {
	bugs.Open(t, 2850, bugs.Always)
	wantRead(t, map[string]string{"Mishahara kwa dola\nto,amount\nkenya:2,500\n": notKES})
}

func TestACellNamesACurrencyOnlyWhereItStandsAsOne(t *testing.T) {
	for want, cells := range map[string][]string{
		notKES:    {"cad", "in USD", "USD 500", "yen", "Yen", "Ethiopian birr", "May wages in US dollars", "$"},
		paidInKES: {"all", "Bob", "Mark", "paid in full", "in real time", "CAD drawings", "Euro trip", "KShs", "KES", "12 Sterling Road"},
	} {
		for _, cell := range cells {
			wantRead(t, map[string]string{"to,amount,\nkenya:2,500," + cell + "\n": want, "to,amount,memo\nkenya:2,500," + cell + "\n": want})
		}
	}
}

func TestARowOfUnitsIsNoAccount(t *testing.T) {
	path := filepath.Join(t.TempDir(), "accounts.csv")
	if err := os.WriteFile(path, []byte("account,name\n-,\n254700000001,Amina\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if accounts, _, err := new(session).readAccounts(path, "kenya"); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("it is read as %q (%v)", accounts, err)
	}
}
