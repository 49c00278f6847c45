package files

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"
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

// AwaitKey waits until no other command on this machine is using a key file, since a node keeps one link for each member.
// The turn lasts until the file is closed. If ctx ends first, its error is returned.
func AwaitKey(ctx context.Context, path string) (*os.File, error) {
	key, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for errors.Is(syscall.Flock(int(key.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			key.Close()
			return nil, ctx.Err()
		}
	}
	return key, nil
}
