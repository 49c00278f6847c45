package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const notKES, paidInKES = "the amount must be in KES", "kenya:2 50000 "

func TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused(t *testing.T) {
	for want, titles := range map[string][]string{
		notKES: {
			"Wages in Ugandan shillings", "Wages in Ethiopian birr", "Naira payroll", "January (South African rand)",
			"Currency: CAD, January 2027", "Wages in CAD - January", "Wages_USD_2027", "cad wages", "Staff in ALL",
			"Salaries in Japanese Yen", "Sterling payroll", "January wages (Rand)",
			"Payroll (Botswana Pula)", "Payroll [RUB]", "RUB payroll", "Wages - PEN", "Payroll COP", "Acme Rand payroll", "January wages (ZWL)", "Payroll (ZWG)",
			"Payroll (SLE)", "Payroll (VES)", "Payroll (RUB; net)", "Amounts are in Egyptian Pound", "Payroll (Vietnamese Dong)", "Wages in rand only",
			"Acme CAD", "UGX staff wages", "Wages in Yen Tokyo office", "Wages (Pound Sterling)", "Wages in Uganda Shillings",
			"Wages in Rs.", "Salaries in USDT", "Mishahara kwa dola", "Sueldos en dólares",
		},
		paidInKES: {
			"Wages in Kenyan shillings", "ALL STAFF", "Staff in Nairobi", "Wages paid in January (draft)", "Payroll in Q1", "Prepared by Mark Rand and Bob", "Currency: KES, January 2027",
			"Wages in kes for all", "Salaries in 2027", "Acme real estate", "Salaries in 2027 for Mombasa",
			"Salaries in Kenya", "SALARIES IN KENYA", "Payroll in Nairobi", "Payroll in FY2027", "CAD team wages", "Wages paid in cash", "Payments in Mombasa branch",
			"Wages in Kenya Shillings", "Wages in Kshs.", "Sterling Motors Ltd payroll", "Currency: Kenya Shillings (KES)", "Currency of payment: KES",
			"Salaries in local currency", "Thousand Hills Ltd", `"Wages under 50,000"`, "Acme PTE LTD", "Staff of Unit 1000", "Acme Farm", "Mark and Nik",
		},
	} {
		for _, title := range titles {
			text := title + "\nto,amount\nkenya:2,500\n"
			wantRead(t, map[string]string{text: want}, "KES")
			wantRead(t, map[string]string{text: want})
			if want == paidInKES {
				wantConfirmed(t, text)
			}
		}
	}
}

func TestAPayrollWhoseTitleNamesACurrencyInAnotherLanguageIsRefused(t *testing.T) {
	for _, title := range []string{"Mishahara kwa pauni", "Wages in Greenbacks", "Naira staff wages", "工资（英镑）", "Wages\nkwa pauni (KES 160 each)", "Wages (Q)", "Currency: 840", "Wages in 💷",
		"All amounts in greenbacks", "Currency: loonies", "Wages in BTC", "Salaries in DOGE"} {
		text := title + "\nto,amount\nkenya:2,500\n"
		wantConfirmed(t, text)
		wantConfirmed(t, text, "KES")
		wantRead(t, map[string]string{text: notKES}, "GBP")
	}
}

func TestAStatedCurrencyIsCheckedAndConfirmsNoTitle(t *testing.T) {
	const mixed = "Acme\nto,amount\nkenya:2,500\njapan:3,7\n"
	for _, text := range []string{"to,amount,currency\nkenya:2,500,KES", "to,amount,Pay CCY\nkenya:2,500,KES", "to,amount (KES)\nkenya:2,500", "to,amount\nkenya:2,500 KES"} {
		wantConfirmed(t, "Acme\n"+text+"\n")
	}
	wantRead(t, map[string]string{mixed: "line 4: the amount must be in JPY"}, "KES")
	wantRead(t, map[string]string{mixed: "kenya:2 50000 |japan:3 7 |"}, "kes", "JPY")
	wantRead(t, map[string]string{"to,amount,currency\nkenya:2,500,KES\n": notKES}, "USD")
}

func TestAPayrollWhoseCellNamesACurrencyInAnotherLanguageIsRefused(t *testing.T) {
	for _, heading := range []string{"memo", "sarafu"} {
		wantConfirmed(t, "to,amount,"+heading+"\nkenya:2,500,pauni\n")
	}
}

func TestACellNamesACurrencyOnlyWhereItStandsAsOne(t *testing.T) {
	for want, cells := range map[string][]string{
		notKES: {"cad", "in USD", "USD 500", "yen", "Yen", "Ethiopian birr", "May wages in US dollars", "$",
			"January salary USD", "US dollars for January", "USD salary", "January salary $", "ZWL", "ZWG", "VES", "SLE", "XAU", "Rand", "Pula", "Egyptian pound", "thousands"},
		paidInKES: {"all", "Bob", "Mark", "paid in full", "in real time", "CAD drawings", "Euro trip", "KShs", "KES", "12 Sterling Road",
			"Li Yuan", "LI YUAN", "Nguyen Thi Yen", "Raheem Sterling", "Naira Khan", "yen@example.com", "QA7USD2K", "15 Jan", "31/01/2027", "10% bonus"},
	} {
		for _, cell := range cells {
			wantRead(t, map[string]string{"to,amount,\nkenya:2,500," + cell + "\n": want, "to,amount,memo\nkenya:2,500," + cell + "\n": want})
		}
	}
}

func TestOnlyAColumnOfNamesIsNotReadForACurrency(t *testing.T) {
	for _, heading := range []string{"Beneficiary reference", "Beneficiary receives", "Employee paid in", "Staff notes"} {
		wantRead(t, map[string]string{"to,amount," + heading + "\nkenya:2,500,January salary in USD\n": notKES})
	}
	for _, heading := range []string{"Beneficiary", "First name", "Name of employee", "Dept.", "Initials"} {
		wantRead(t, map[string]string{"to,amount," + heading + "\nkenya:2,500,BOB\n": paidInKES})
	}
}

func TestAPayrollWhoseTitleGivesAScaleIsRefusedThoughItStatesItsCurrency(t *testing.T) {
	const want = "the title on line 1 may give the amounts in"
	for _, title := range []string{
		"Figures in thousands", "Figures in thousands of KES", "Amounts are in thousands", "Amounts in KES thousands", "Wages (KES '000)",
		"Wages 2027 (KShs'000)", "Figures in 000s", "Wages in Millions", "Wages (KES m)", "Wages in cents",
		"Wages (KShs million)", "Amounts in KShs thousand", "Wages (thousand KES)", "WAGES (KES THOUSAND)", "Amounts in 1000 KES", `"Amounts in 1,000s"`,
		"Wages (x1000)", "Wages (KES000)", "Wages (EURm)", "Wages (KShsm)",
	} {
		wantRead(t, map[string]string{title + "\nto,amount\nkenya:2,500\n": want, title + "\nto,amount,currency\nkenya:2,500,KES\n": want})
	}
}

func TestWordsAfterASplitAmountDoNotHideIt(t *testing.T) {
	for _, amount := range []string{"1250,000 only", "1250,50 only", "1250,50 KShs", "1250,50 (KES)", "1250,50/-", "1250,50 for May"} {
		wantRead(t, map[string]string{"to,amount,memo\nkenya:2," + amount + "\n": "could be 1250 or " + amount})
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
