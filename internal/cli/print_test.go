package cli

import (
	"strings"
	"testing"
)

func TestAStatementCannotSteerATerminal(t *testing.T) {
	var shown strings.Builder
	err := printCSV(&shown, strings.NewReader("key,memo\nrent,\"\x1b[2K\nforged\u009b\"\n"))
	if want := "key,memo\nrent," + `"""\x1b[2K\nforged\u009b"""` + "\n"; err != nil || shown.String() != want {
		t.Errorf("it shows %q, with the error %v", shown.String(), err)
	}
}
