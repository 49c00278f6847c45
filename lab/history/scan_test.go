package history

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func TestALongFileIsReadWholeAndInOrder(t *testing.T) {
	var lines []Balance
	for i := range 20_000 {
		lines = append(lines, Balance{Account: strings.Repeat("x", i%100), Available: 1})
	}
	lines[777].Account = strings.Repeat("y", 3*chunkSize)
	for _, zipped := range []bool{false, true} {
		f := Folder{Path: t.TempDir(), Gzip: zipped, BytesRead: new(atomic.Int64)}
		w := Create[Balance](f, "a.jsonl")
		for i := range lines {
			w.Add(&lines[i])
		}
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		var read []Balance
		digest, err := Scan(f, "a.jsonl", func(b *Balance) { read = append(read, *b) })
		if err != nil || digest != w.Digest() || !slices.Equal(read, lines) || f.BytesRead.Load() != f.Size() {
			t.Errorf("zipped %v: %d lines and %d of %d bytes were read: %v", zipped, len(read), f.BytesRead.Load(), f.Size(), err)
		}
	}
}

func TestADamagedLineIsNamed(t *testing.T) {
	good := strings.Repeat(`{"account": "a"}`+"\n", 50_000)
	for _, bad := range []string{"\n" + good, `{"account": 1}` + "\n" + good, `{"account": "a"} x` + "\n", `{"held": 1.5}`, `{"acc`} {
		f := Folder{Path: t.TempDir()}
		if err := os.WriteFile(filepath.Join(f.Path, "a.jsonl"), []byte(good+bad), 0o644); err != nil {
			t.Fatal(err)
		}
		if lines, err := Read[Balance](f, "a.jsonl"); len(lines) != 50_000 || err == nil || !strings.Contains(err.Error(), "a.jsonl:50001:") {
			t.Errorf("with %.20q, %d lines were read: %v", bad, len(lines), err)
		}
	}
}
