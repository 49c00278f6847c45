package openpayments

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// A fuse keeps a failed write from ending the process, and with it the payments that need no store.
// Pebble meets one with Fatalf or a panic, and cannot go on. Nor can we tell what is then on the disk,
// so once the fuse has blown the store is left alone, until a restart recovers it from its log.
type fuse struct {
	pebble.Logger
	once  sync.Once
	blown chan struct{}
}

var (
	errWrite   = errors.New("a write to the Open Payments store has failed")
	errNoStore = wallet.Refuse(protocol.Unavailable, "Open Payments is off until the wallet is restarted, because it could not write to its disk")
)

func newFuse() *fuse { return &fuse{Logger: pebble.DefaultLogger, blown: make(chan struct{})} }

func (f *fuse) blow(cause any) {
	f.once.Do(func() {
		slog.Error("Open Payments has stopped: mend the disk, and restart the wallet", "cause", fmt.Sprint(cause))
		close(f.blown)
	})
}

func (f *fuse) isBlown() bool {
	select {
	case <-f.blown:
		return true
	default:
		return false
	}
}

// Infof implements pebble.Logger.
func (*fuse) Infof(format string, args ...any) { slog.Debug(fmt.Sprintf(format, args...)) }

// Fatalf must not return, and is called in Pebble's own goroutines too, where nothing could recover a panic.
func (f *fuse) Fatalf(format string, args ...any) {
	f.blow(fmt.Sprintf(format, args...))
	select {}
}

// backgroundError hears of a failed flush or compaction, which Pebble would try again at once, and for ever.
func (f *fuse) backgroundError(err error) {
	if !cannotWrite(err) {
		slog.Warn("the Open Payments store's upkeep has failed", "error", err.Error())
		return
	}
	f.blow(err)
	time.Sleep(retryTime)
}

// guard runs a call of Pebble's that may write. If the fuse blows meanwhile, the call is abandoned, and may have taken effect.
func (f *fuse) guard(call func() error) error {
	done := make(chan error, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				f.blow(cause)
			}
		}()
		done <- call()
	}()
	select {
	case err := <-done:
		return err
	case <-f.blown:
		return errWrite
	}
}
