package customer

import (
	"runtime"
	"strings"
	"testing"
)

func TestOversizedPartyDataIsRefusedBeforeItIsSorted(t *testing.T) {
	text := strings.Repeat(`{"b":`, 9000) + `"` + strings.Repeat("x", 900_000) + `"` + strings.Repeat(`,"a":0}`, 9000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, refusal := TidyParties(text)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; refusal == nil || used > uint64(len(text))/10 {
		t.Errorf("it takes %d bytes of memory to answer %v", used, refusal)
	}
}

func TestPartyDataMayHaveABackslashBeforeU0000(t *testing.T) {
	for text, taken := range map[string]bool{`{"a":"\\u0000"}`: true, `{"a":"\u0000"}`: false, `{"a":"\\\u0000"}`: false} {
		if _, refusal := TidyParties(text); (refusal == nil) != taken {
			t.Errorf("%s gets %v", text, refusal)
		}
	}
}
