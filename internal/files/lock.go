package files

import (
	"errors"
	"os"
	"syscall"
)

// TakeTurn waits until no other process has its turn at a folder. It locks the folder itself, since the files
// in it are replaced as they change. A folder that is missing, or on a disk without locks, keeps nobody waiting.
func TakeTurn(folder string) (end func()) {
	dir, err := os.Open(folder)
	if err != nil {
		return func() {}
	}
	for errors.Is(syscall.Flock(int(dir.Fd()), syscall.LOCK_EX), syscall.EINTR) {
	}
	return func() { dir.Close() }
}
