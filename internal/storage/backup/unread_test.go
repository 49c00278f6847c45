package backup

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

// refund settles escrows that leave evidence.
func (l *lone) refund(escrows int) {
	for range escrows {
		m := &protocol.Prepare{
			Slot: protocol.SlotOf("1", rand.Text()), Payee: "0", Amount: 1, Note: bytes.Repeat([]byte(rand.Text()), 30),
			Terms:  protocol.Terms{Mode: protocol.Universal, Deadline: l.now + 60e6, Receiver: protocol.Key{Kind: protocol.Ed25519, Value: l.Key.Public()}},
			Expiry: l.now + 90e6, Route: protocol.Route{Origin: "wallet", Letters: [][]byte{[]byte(rand.Text()), []byte(rand.Text())}},
		}
		l.askAs("wallet", m)
		l.askAs("wallet", &protocol.HandBack{Escrow: m.On("L")})
	}
}

// A start reads none of these, and a restored ledger would stop at the first that it needed.
func TestDamageThatAStartWouldNotReadKeepsTheLastBackup(t *testing.T) {
	t.Parallel()
	extras := func(l *lone) []string {
		return must(filepath.Glob(filepath.Join(l.Data, currentDir, historyDir, "*.extra")))
	}
	flip := func(path string, at int) {
		data := must(os.ReadFile(path))
		data[at] ^= 1
		check(os.WriteFile(path, data, 0o600))
	}
	for name, harm := range map[string]func(*lone){
		"the open segment's evidence": func(l *lone) { flip(extras(l)[len(extras(l))-1], 5) },
		"the first evidence is gone":  func(l *lone) { check(os.Remove(extras(l)[0])) },
		"a wallet's row": func(l *lone) {
			dir, value := filepath.Join(l.Data, currentDir, stateDir), make([]byte, 100_000)
			rand.Read(value)
			s := must(store.Open(vfs.Default, dir))
			for i := range 100 {
				s.SetRow(fmt.Appendf(nil, "row %02d", i), value[i*1000:][:1000])
			}
			check(s.Checkpoint(s.Mark())(nil))
			check(s.Close())
			for _, table := range must(filepath.Glob(filepath.Join(dir, "*.sst"))) {
				if at := bytes.Index(must(os.ReadFile(table)), value[50_500:][:16]); at >= 0 {
					flip(table, at)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, folder := newLone(t).start(), t.TempDir()
			l.pay(1)
			for len(extras(l)) < 3 || len(must(filepath.Glob(filepath.Join(l.Data, currentDir, historyDir, "*.open")))) == 0 {
				l.refund(1)
			}
			check(l.replica.Close())
			must(Take(l.Node, folder))
			harm(l)
			if _, err := Take(l.Node, folder); err == nil {
				t.Error("a damaged copy has replaced the backup")
			}
		})
	}
}

func TestABackupDoesNotKeepAFileThatHasRottedInIt(t *testing.T) {
	t.Parallel()
	l, folder := newLone(t).start(), t.TempDir()
	defer l.replica.Close()
	l.pay(20)
	must(Take(l.Node, folder))
	rotten := must(filepath.Glob(filepath.Join(folder, currentDir, historyDir, "*.seg")))[0]
	data, changed := must(os.ReadFile(rotten)), must(os.Stat(rotten)).ModTime()
	data[500] ^= 1
	check(os.WriteFile(rotten, data, 0o600))
	check(os.Chtimes(rotten, changed, changed))
	if r := must(Take(l.Node, folder)); len(r.Damaged) != 1 {
		t.Errorf("it found %v damaged", r.Damaged)
	}
	if _, err := Verify(folder); err != nil {
		t.Errorf("the backup succeeded, and yet %v", err)
	}
}
