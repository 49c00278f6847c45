package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/admin"
)

// A lease holds up the command's first look at the data, which is unlocked. By its next look a locked file is in that place.
func TestAReloadIsNotMisledByANodeThatStartsBetweenItsLooksAtTheLock(t *testing.T) {
	t.Chdir(t.TempDir())
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	for name, text := range map[string]string{
		"node.toml": "data = 'data'\n[admin]\nlisten = '127.0.0.1:1'\ntoken_file = 'token'\n",
		"token":     strings.Repeat("a", 64), "data": "", "locked": "",
	} {
		check(os.WriteFile(name, []byte(text), 0o600))
	}
	path, err := filepath.Abs("node.toml")
	check(err)
	endpoint, err := admin.ClientOf(path)
	check(err)
	data, err := os.Open("data")
	check(err)
	defer data.Close()
	locked, err := os.Open("locked")
	check(err)
	defer locked.Close()
	check(syscall.Flock(int(locked.Fd()), syscall.LOCK_SH))
	if _, _, refused := syscall.Syscall(syscall.SYS_FCNTL, data.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK); refused != 0 {
		t.Skip("this disk has no leases")
	}
	// The lease would signal this process. The look that it holds up would then begin again, perhaps after the rename.
	if _, _, refused := syscall.Syscall(syscall.SYS_FCNTL, data.Fd(), syscall.F_SETOWN, 0); refused != 0 {
		t.Fatal(refused)
	}
	done := make(chan error, 1)
	go func() { _, err := reload(t.Context(), path, endpoint); done <- err }()
	for len(done) == 0 {
		if lease, _, _ := syscall.Syscall(syscall.SYS_FCNTL, data.Fd(), syscall.F_GETLEASE, 0); lease != syscall.F_WRLCK {
			break
		}
		time.Sleep(time.Millisecond)
	}
	check(os.Rename("locked", "data"))
	check(data.Close())
	if err := <-done; errors.Is(err, errElsewhere) {
		t.Errorf("the node was not running when it refused, and the command says that %v", err)
	}
}
