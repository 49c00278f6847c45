package jsonout

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestTimesAreWrittenAsTheLibraryWritesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	at := time.Date(2027, 12, 31, 23, 0, 0, 0, time.UTC)
	for i := range 20_000 {
		at = at.Add(time.Duration(random.Int64N(1e9)))
		shown := at.Truncate(time.Duration([]int{1, 10, 1e3, 1e5, 1e6, 1e8, 1e9}[i%7]))
		switch i % 97 {
		case 0:
			shown = shown.In(time.FixedZone("", 3600))
		case 1:
			shown = shown.AddDate(-random.IntN(2000), 0, 0)
		}
		if want, _ := json.Marshal(shown); string(SomeTime(nil, "", shown)) != string(want) {
			t.Fatalf("%s is written %s", want, SomeTime(nil, "", shown))
		}
	}
}

func TestEveryByteIsEscapedWhereverItIs(t *testing.T) {
	for b := range 128 {
		for at := range 19 {
			s := strings.Repeat("a", at) + string(rune(b)) + strings.Repeat("z", 18-at)
			var got string
			text := String(nil, "", s)
			if err := json.Unmarshal(text, &got); err != nil || got != s || strings.ContainsAny(string(text), "<>&") {
				t.Fatalf("%q is written %s: %v", s, text, err)
			}
		}
	}
}

func BenchmarkTime(b *testing.B) {
	text, at := make([]byte, 0, 64), time.UnixMicro(1_800_000_000_123_456).UTC()
	for b.Loop() {
		SomeTime(text, `,"at":`, at)
	}
}

func BenchmarkID(b *testing.B) {
	text, id := make([]byte, 0, 128), strings.Repeat("a0", 32)
	for b.Loop() {
		String(text, `,"id":`, id)
	}
}
