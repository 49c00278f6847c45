package bench

import (
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/relay/lab/audit"
)

const (
	redraw      = 100 * time.Millisecond
	linePeriod  = 5 * time.Second
	barWidth    = 20
	eraseLine   = "\r\x1b[K"
	full, empty = "#", "-"
)

// A screen shows people how a run stands. A terminal has one bar that moves, and a file gets a line now and then.
type screen struct {
	out io.Writer

	mu       sync.Mutex
	drawn    bool // A bar is on the terminal's last line.
	lastLine time.Time
}

func newScreen(out io.Writer) *screen {
	if out == nil {
		out = io.Discard
	}
	return &screen{out: out, lastLine: time.Now()}
}

// columns is 0 unless the screen is a terminal.
func (s *screen) columns() int {
	if file, ok := s.out.(*os.File); ok {
		if size, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ); err == nil {
			return int(size.Col)
		}
	}
	return 0
}

func (s *screen) erase() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.drawn {
		fmt.Fprint(s.out, eraseLine)
	}
	s.drawn, s.lastLine = false, time.Now()
}

func (s *screen) say(format string, args ...any) {
	s.erase()
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, format+"\n", args...)
}

// bar shows that a share of some work is done.
func (s *screen) bar(done float64, format string, args ...any) {
	filled := min(max(int(done*barWidth), 0), barWidth)
	line := fmt.Sprintf("[%s%s] %3d%%  ", strings.Repeat(full, filled), strings.Repeat(empty, barWidth-filled), int(100*done)) + fmt.Sprintf(format, args...)
	s.mu.Lock()
	defer s.mu.Unlock()
	if columns := s.columns(); columns > 0 {
		fmt.Fprint(s.out, eraseLine, line[:min(len(line), columns-1)]) // A line that wrapped could not be erased.
		s.drawn = true
	} else if time.Since(s.lastLine) >= linePeriod {
		fmt.Fprintln(s.out, line)
		s.lastLine = time.Now()
	}
}

// auditMemory keeps ten million payments within 64 GiB. The audit holds 2 to 3 kB for each, and the collector
// would let that grow threefold. The limit is soft: a larger history is still audited, more slowly.
const auditMemory = 48 << 30

// audit audits a history, with a bar.
func (s *screen) audit(folders ...string) (*audit.Result, error) {
	if os.Getenv("GOMEMLIMIT") == "" {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(auditMemory))
	}
	defer s.erase()
	return audit.Watch(folders, redraw, func(stage string, done float64) { s.bar(done, "%s", stage) })
}
