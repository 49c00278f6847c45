//go:build !linux

package link

import (
	"errors"
	"syscall"
	"time"
)

// On other systems every connection is streamed, and nothing here is called.
const canPoll = false

type poller struct{}

func newPoller() (*poller, error)             { return nil, errors.ErrUnsupported }
func (*poller) close()                        {}
func (*poller) add(int) error                 { return errors.ErrUnsupported }
func (*poller) interrupt()                    {}
func (*poller) setAlarm(time.Time)            {}
func (*poller) wait() bool                    { return false }
func (*poller) yield()                        {}
func (*poller) each(func(int, readiness))     {}
func duplicate(syscall.RawConn) (int, error)  { return 0, errors.ErrUnsupported }
func closeFD(int)                             {}
func sendFD(int, []byte) (int, syscall.Errno) { return 0, syscall.ENOTSUP }
func hungUp(int) bool                         { return false }

func stampArrivals(uintptr) {}

func receiveStamped(int, []byte) (int, time.Time, syscall.Errno) {
	return 0, time.Time{}, syscall.ENOSYS
}

func leastRoundTrip(uintptr) time.Duration { return 0 }
