package admin

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"example.com/relay/internal/migrate"
)

// checkAsService is CheckData for a user whom permissions bind.
func checkAsService(folder string) error {
	const service = 1234
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // For good, so that the thread ends with us. Only it changes its user, and only if that is root.
		_, _, _ = syscall.RawSyscall(syscall.SYS_SETRESUID, service, service, service)
		result <- CheckData(folder)
	}()
	return <-result
}

func TestCheckJudgesADataFolderAsTheServiceWillFindIt(t *testing.T) {
	for name, c := range map[string]struct {
		folder, readOnly string
		sound            bool
	}{
		"systemd will make it": {"var/lib/relay/notary-N", "var/lib", true},
		"nobody will make it":  {"var/lib/other/notary-N", "var/lib", false},
		"it is in use":         {"data", "data/" + migrate.Mark, true},
		"it cannot be written": {"data", "data", false},
		"its store is root's":  {"data", "data/store/LOCK", false},
		"so is a replica's":    {"data", "data/replica/state/LOCK", false},
	} {
		root := t.TempDir()
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		must(os.Chmod(filepath.Dir(root), 0o755))
		for _, path := range []string{"var", "var/lib", "data", "data/store", "data/replica", "data/replica/state"} {
			must(os.Mkdir(filepath.Join(root, path), 0))
			must(os.Chmod(filepath.Join(root, path), 0o777))
		}
		for _, path := range []string{"data/" + migrate.Mark, "data/store/LOCK", "data/replica/state/LOCK"} {
			must(os.WriteFile(filepath.Join(root, path), nil, 0))
			must(os.Chmod(filepath.Join(root, path), 0o666))
		}
		if err := checkAsService(filepath.Join(root, "data")); err != nil {
			t.Skipf("another user cannot reach the test's folder: %v", err)
		}
		must(os.Chmod(filepath.Join(root, c.readOnly), 0o555))
		if err := checkAsService(filepath.Join(root, c.folder)); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
		must(os.Chmod(filepath.Join(root, c.readOnly), 0o777))
	}
}
