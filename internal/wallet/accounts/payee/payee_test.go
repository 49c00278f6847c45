package payee

import (
	"testing"

	"example.com/relay/protocol"
)

func TestNamesAreComparedAsPeopleWriteThem(t *testing.T) {
	for held, byResult := range map[string]map[protocol.Refusal][]string{
		"Amina Wanjiru O'Neill": {
			protocol.OK:         {"amina wanjiru o’neill", "O'NEILL, Amina  Wanjiru", "Amina Wanjiru ONeill"},
			protocol.CloseMatch: {"Amina Wanjiru O'Neil", "Amnia Wanjiru O'Neill", "Amina O'Neill", "A. Wanjiru", "Amína Wanjirú O'Neill"},
			protocol.NoMatch:    {"Amina", "A. W.", "Baraka Wanjiru", "Amina Amina", "Amina Baraka Chege Dalila Wanjiru Otieno O'Neill"},
		},
		"佐藤 花子":              {protocol.OK: {"佐藤花子", "花子　佐藤"}, protocol.CloseMatch: {"佐藤 華子"}, protocol.NoMatch: {"鈴木 花子", "佐藤"}},
		"Li Nan":             {protocol.OK: {"NAN, Li"}, protocol.CloseMatch: {"Lin An", "Linan"}},
		"Wang Jin-An":        {protocol.OK: {"Jin An Wang", "Jinan Wang"}, protocol.CloseMatch: {"Wang Ji-Nan", "Wang Ji Nan"}},
		"林 田中":               {protocol.CloseMatch: {"林田 中"}},
		"Mary O'Brien":       {protocol.OK: {"OBrien, Mary", "Mary OʼBrien", "O´Brien Mary"}, protocol.CloseMatch: {"M. OBrien"}},
		"Acme S.A.":          {protocol.OK: {"SA ACME", "Acme S. A."}},
		"İsmail Işık Yılmaz": {protocol.OK: {"İSMAİL IŞIK YILMAZ", "ismail ışık yılmaz"}, protocol.CloseMatch: {"Ismail Isik Yilmaz", "İsmail Işık Yilmaz"}},
		"Γιώργος Παπαδόπουλος": {protocol.OK: {"ΓΙΩΡΓΟΣ ΠΑΠΑΔΟΠΟΥΛΟΣ"}, protocol.CloseMatch: {"Γιωργός Παπαδόπουλος"}},
		"Łukasz Wałęsa":        {protocol.OK: {"ŁUKASZ WAŁĘSA"}, protocol.CloseMatch: {"Lukasz Walesa"}},
		"Søren Møller":         {protocol.CloseMatch: {"Soren Moller"}},
		"Đặng Đức":             {protocol.CloseMatch: {"Dang Duc"}},
		"王伟":                   {protocol.NoMatch: {"王芳"}},
		"サトウ ハナコ":              {protocol.OK: {"ｻﾄｳ ﾊﾅｺ"}},
		"Jürgen Groß":          {protocol.OK: {"JU\u0308RGEN GROSS"}},
		"":                     {protocol.NoName: {"Amina"}},
	} {
		for want, names := range byResult {
			for _, given := range names {
				if got := Compare(given, held); got != want {
					t.Errorf("%q for %q gets %q, and should %q", given, held, got, want)
				}
			}
		}
	}
}
