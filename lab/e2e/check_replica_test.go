package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

func TestCheckRefusesAReplicaThatCouldNotStart(t *testing.T) {
	slow.Medium(t)
	b := newBank(t)
	file := b.net.Path("A/0", local.ConfigFile)
	check := "relay check " + file

	b.rewrite(file, "customers = 5", "customers = 6")
	b.run(check, "ok") // It has no data yet.
	b.rewrite(file, "customers = 6", "customers = 5")
	good, err := os.ReadFile(file)
	b.check(err)
	account := "\n[[ledger.accounts]]\nname = '3'\nowner = '" + b.net.Directory.Member("A/wallet").Identity().String() + "'\n"
	b.check(os.WriteFile(file, append(good, account...), 0o644))
	b.run("! "+check, "the ledger's genesis")
	b.check(os.WriteFile(file, good, 0o644))

	b.up(bankReplicas...)
	b.wait(bankReplicas...)
	b.run(check, "ok")
	b.rewrite(file, "customers = 5", "customers = 6")
	b.run("! "+check, "other [ledger] settings")
	b.rewrite(file, "customers = 6", "customers = 5")

	marks, err := filepath.Glob(filepath.Join(b.data("A/0"), "format-*"))
	b.check(err)
	b.check(os.Rename(marks[0], filepath.Join(b.data("A/0"), "format-99")))
	b.run("! "+check, "upgrade it")
}

// A start would write the file again.
func TestCheckDoesNotBlameTheSettingsForABadBit(t *testing.T) {
	slow.Medium(t)
	b := newBank(t)
	b.up(bankReplicas...)
	b.wait(bankReplicas...)
	file := filepath.Join(b.data("A/0"), "replica", "superblock")
	note, err := os.ReadFile(file)
	b.check(err)
	for _, i := range []int{0, len(note) - 1} {
		note[i] ^= 1
		b.check(os.WriteFile(file, note, 0o644))
		b.run("relay check "+b.net.Path("A/0", local.ConfigFile), "ok")
		note[i] ^= 1
	}
}
