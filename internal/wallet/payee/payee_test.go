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
		"佐藤 花子":       {protocol.OK: {"佐藤花子", "花子　佐藤"}, protocol.CloseMatch: {"佐藤 華子"}, protocol.NoMatch: {"鈴木 花子", "佐藤"}},
		"王伟":          {protocol.NoMatch: {"王芳"}},
		"サトウ ハナコ":     {protocol.OK: {"ｻﾄｳ ﾊﾅｺ"}},
		"Jürgen Groß": {protocol.OK: {"JU\u0308RGEN GROSS"}},
		"":            {protocol.NoName: {"Amina"}},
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
