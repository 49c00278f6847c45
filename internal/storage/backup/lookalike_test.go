package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

// Replicas close a segment at the same entry, and so within one tick of their file systems' clocks.
func TestABackupKeepsNoOtherFileForItsNameSizeAndTime(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, folder := newLone(t).start(), t.TempDir()
	defer l.replica.Close()
	l.pay(60)
	must(Take(l.Node, folder))
	current := filepath.Join(folder, currentDir)
	head, segments := must(readHead(current)), must(filepath.Glob(filepath.Join(current, historyDir, "*.seg")))
	info, ours := must(os.Stat(segments[0])), must(os.ReadFile(segments[0]))
	others := bytes.Clone(ours)
	copy(others, must(os.ReadFile(segments[1])))
	check(os.WriteFile(segments[0], others, 0o600))
	check(os.Chtimes(segments[0], info.ModTime(), info.ModTime()))
	check(os.Remove(filepath.Join(current, headFile)))
	check(writeHead(current, head.Head, nil, 1))

	if r, err := Take(l.Node, folder); err != nil || r.Kept == 0 {
		t.Fatalf("it kept %d bytes: %v", r.Kept, err)
	}
	if !bytes.Equal(must(os.ReadFile(segments[0])), ours) || transfersIn(t, folder) != 60 {
		t.Error("the backup is not this replica's")
	}
}
